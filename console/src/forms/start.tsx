import { write } from "../api";
import { go } from "../place";
import type { Definition, OfInstance } from "../replies";
import { Dialog, Field, Form, VariablesField, type Entries } from "./form";

export function Start({ of: { processDefinitionKey, processDefinitionId, version } }: { of: Definition }) {
  async function start(entries: Entries, requestId: string) {
    const body = { processDefinitionKey, businessId: entries.text("businessId"), variables: entries.variables() };
    const started = await write<OfInstance>("POST", "v2/process-instances", body, requestId);
    go(`instances/${started.processInstanceKey}`);
  }
  return (
    <Dialog button="Start instance" title={`Start ${processDefinitionId} v${version}`} primary>
      {() => (
        <Form verb="Start" submit={start}>
          <Field label="Business id" name="businessId" hint="Optional. No two active instances of a process have the same." />
          <VariablesField />
        </Form>
      )}
    </Dialog>
  );
}
