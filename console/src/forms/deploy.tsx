import { useState } from "preact/hooks";
import { Problem, write } from "../api";
import { useIsAdmin } from "../caller";
import { Notice } from "../parts/states";
import { ProcessLink } from "../parts/values";
import type { Deployment } from "../replies";
import { Dialog, Field, Form, type Entries } from "./form";

export const Deploy = () =>
  useIsAdmin() && (
    <Dialog button="Deploy" title="Deploy files" primary>
      {() => <DeployForm />}
    </Dialog>
  );

/** readFiles takes copies. A browser fails to send a file that has changed since it was chosen, and that looks like a lost reply. */
async function readFiles({ data }: Entries, forget: () => void) {
  const chosen = data.getAll("resources") as File[];
  data.delete("resources");
  for (const file of chosen) {
    try {
      data.append("resources", new File([await file.arrayBuffer()], file.name));
    } catch {
      forget();
      throw new Error(`${file.name} has changed or moved since it was chosen: choose the files again`);
    }
  }
}

function DeployForm() {
  const [choice, setChoice] = useState(0);
  const [deployed, setDeployed] = useState<Deployment>();
  const [changesIdentity, setChangesIdentity] = useState(false);
  async function deploy({ data }: Entries, requestId: string) {
    const files = new FormData();
    data.getAll("resources").forEach((file) => files.append("resources", file));
    try {
      setDeployed(
        await write("POST", `v2/deployments${data.has("acceptRepeats") ? "?acceptRepeats=true" : ""}`, files, requestId),
      );
    } catch (error) {
      if (error instanceof Problem && error.status === 409 && error.message.includes("acceptRepeats")) setChangesIdentity(true);
      throw error;
    }
  }
  if (deployed) return <Deployed {...deployed} />;
  return (
    <Form verb="Deploy" check={(entries) => readFiles(entries, () => setChoice(choice + 1))} submit={deploy}>
      <Field
        key={choice}
        label="Files"
        name="resources"
        type="file"
        accept=".bpmn,.dmn,.form,.xml"
        multiple
        required
        hint="Processes (.bpmn), decisions (.dmn) and forms (.form). Running instances keep their version."
        onChange={() => setChangesIdentity(false)}
      />
      {changesIdentity && (
        <label class="tick">
          <input type="checkbox" name="acceptRepeats" /> Accept repeats: an earlier input that is sent again will act again
        </label>
      )}
    </Form>
  );
}

function Deployed({ deployments, unreachedNodes, warnings = [] }: Deployment) {
  return (
    <div class="form">
      <Notice tone="good">Deployed.</Notice>
      <ul>
        {deployments.map(({ processDefinition: process, decisionDefinition: decision, form }) => [
          process && (
            <li>
              Process <ProcessLink to={process} />
            </li>
          ),
          decision && <li>{`Decision ${decision.decisionDefinitionId} v${decision.version}`}</li>,
          form && <li>{`Form ${form.formId} v${form.version}`}</li>,
        ])}
      </ul>
      {warnings.map((warning) => (
        <Notice tone="warn">{warning}</Notice>
      ))}
      {unreachedNodes.length > 0 && (
        <Notice tone="warn">
          These nodes were not reached, and may still start an earlier version: {unreachedNodes.join(", ")}.
        </Notice>
      )}
    </div>
  );
}
