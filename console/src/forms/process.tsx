import { write } from "../api";
import { go } from "../place";
import type { Definition, Key } from "../replies";
import { Choice, Dialog, Field, Form, type Entries } from "./form";
import { heldBefore, HoldField, whileSuspended } from "./hold";

/** Suspension suspends a version of a process, or resumes it if it is suspended. */
export function Suspension({ of }: { of: Definition }) {
  const suspended = of.state === "SUSPENDED";
  const [verb, route] = suspended ? ["Resume", "resumption"] : ["Suspend", "suspension"];
  async function send(entries: Entries, requestId: string) {
    const body = {
      processDefinitionId: of.processDefinitionId,
      processDefinitionVersion: entries.text("versions") === "all" ? undefined : of.version,
      includeProcessInstances: entries.text("instances") === "include",
      holdBefore: heldBefore(entries),
    };
    return write<{ batchOperationKey?: Key }>("POST", `v2/process-definitions/${route}`, body, requestId);
  }
  return (
    <Dialog button={`${verb} process`} title={`${verb} ${of.processDefinitionId}?`}>
      {(close) => (
        <Form
          verb={verb}
          dangerous={!suspended}
          submit={(entries, id) => send(entries, id).then(({ batchOperationKey: key }) => (key ? go(`batches/${key}`) : close()))}
        >
          <p>
            {suspended
              ? "It can be started again."
              : `Requests to start it are refused. An instance that a message, a signal, a timer or a call starts is suspended at once. ${whileSuspended}`}
          </p>
          <Choice
            label="Versions"
            name="versions"
            options={[
              ["one", `Only version ${of.version}`],
              ["all", "All versions"],
            ]}
          />
          <Choice
            label="Its instances"
            name="instances"
            options={[
              ["include", `${verb} them too`],
              ["leave", "Leave them as they are"],
            ]}
          />
          {!suspended && <HoldField of={of} />}
        </Form>
      )}
    </Dialog>
  );
}

export function IndexVariable({ of: { processDefinitionId, indexedVariables } }: { of: Definition }) {
  function send(entries: Entries, requestId: string) {
    const path = entries.text("change") === "drop" ? "api/v1/variable-indexes/deletion" : "api/v1/variable-indexes";
    return write("POST", path, { processDefinitionId, variable: entries.text("variable") }, requestId);
  }
  return (
    <Dialog button="Index a variable" title={`Index a variable of ${processDefinitionId}`}>
      {(close) => (
        <Form verb="Apply" overwrites submit={(entries, id) => send(entries, id).then(close)}>
          <p>
            A search by the value of an indexed variable need not read every instance. The index covers all versions, and is built
            in the background.
          </p>
          <Field label="Variable" name="variable" required />
          {indexedVariables.length > 0 && (
            <Choice
              label="Change"
              name="change"
              options={[
                ["create", "Index it"],
                ["drop", "Drop its index"],
              ]}
            />
          )}
        </Form>
      )}
    </Dialog>
  );
}
