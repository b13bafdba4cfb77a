import { useEffect, useState } from "preact/hooks";
import { lateFailures, type LateFailure } from "../writer";
import { WriteFailure } from "./states";

/** LateFailures shows how writes failed whose dialogs or pages had gone by then. Each stays until it is dismissed. */
export function LateFailures() {
  const [shown, show] = useState<LateFailure[]>([]);
  useEffect(() => void (lateFailures.report = (late) => show((earlier) => [...earlier, late])), []);
  return shown.map((late) => (
    <div class="banner form">
      <div class="row spread">
        <strong>{late.what}</strong>
        <button onClick={() => show(shown.filter((other) => other !== late))}>Dismiss</button>
      </div>
      <WriteFailure of={late} />
    </div>
  ));
}
