import { write } from "../api";
import { labelOf, useModel, type Model, type ModelElement } from "../model";
import { Loaded } from "../parts/states";
import type { Instance, OfDefinition } from "../replies";
import { Dialog, Form, type Entries } from "./form";

/** whileSuspended says of any number of instances what a suspension does. */
export const whileSuspended =
  "Results, messages and signals are still taken, and tokens move on to their next wait. No job is handed out, no timer fires, no signal is thrown, no task can be worked on, and nothing ends.";

/** heldBefore returns what was ticked in a HoldField, or nothing, which leaves it out of a request. */
export function heldBefore({ data }: Entries) {
  const ids = data.getAll("holdBefore");
  return ids.length > 0 ? ids : undefined;
}

export const listHeld = (model: Model | undefined, ids: string[] = []) =>
  ids.length > 0 && ` Tokens are held before ${ids.map((id) => labelOf(model, id)).join(", ")}.`;

/** HoldField offers the elements that a token enters, but for those that hold tokens already. */
export function HoldField({ of }: { of: Omit<OfDefinition, "processDefinitionVersion"> & { holdBefore?: string[] } }) {
  const isOffered = ({ id, isEntered }: ModelElement) => isEntered && !of.holdBefore?.includes(id);
  return (
    <fieldset class="ticks">
      <legend>Hold tokens before</legend>
      <Loaded reading={useModel(of)}>
        {(model) =>
          [...model.elements.values()].filter(isOffered).map(({ id }) => (
            <label key={id}>
              <input type="checkbox" name="holdBefore" value={id} /> {labelOf(model, id)}
            </label>
          ))
        }
      </Loaded>
    </fieldset>
  );
}

/** Hold suspends an instance with some elements named, or adds those to its suspension. */
export function Hold({ of }: { of: Instance }) {
  async function check(entries: Entries) {
    if (!heldBefore(entries)) throw new Error("tick at least one element");
  }
  const send = (entries: Entries, requestId: string) =>
    write("POST", `v2/process-instances/${of.processInstanceKey}/suspension`, { holdBefore: heldBefore(entries) }, requestId);
  return (
    <Dialog button="Hold tokens" title="Suspend, and hold tokens before some elements">
      {(close) => (
        <Form verb="Hold them" check={check} submit={(entries, id) => send(entries, id).then(close)}>
          <p>A token that comes to one of these elements waits in front of it until the instance is resumed.</p>
          <HoldField of={of} />
        </Form>
      )}
    </Dialog>
  );
}
