import { useState } from "preact/hooks";
import { useCaller } from "./caller";

const storageKey = "millrace.assignee";

/** useAssignee returns the name under which the user claims tasks. Without credentials, the user may choose it. */
export function useAssignee(): { name?: string; choose?: (name: string) => void } {
  const caller = useCaller();
  const [chosen, setChosen] = useState(localStorage.getItem(storageKey) ?? "");
  if (!caller || caller.name) return { name: caller?.name };
  return {
    name: chosen || undefined,
    choose(name) {
      localStorage.setItem(storageKey, name);
      setChosen(name);
    },
  };
}
