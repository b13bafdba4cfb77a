import { useState } from "preact/hooks";
import { write } from "../api";
import { Notice } from "../parts/states";
import { ProcessLink } from "../parts/values";
import type { Deployment } from "../replies";
import { Dialog, Field, Form } from "./form";

export const Deploy = () => (
  <Dialog button="Deploy" title="Deploy files" primary>
    {() => <DeployForm />}
  </Dialog>
);

function DeployForm() {
  const [deployed, setDeployed] = useState<Deployment>();
  if (deployed) return <Deployed {...deployed} />;
  return (
    <Form verb="Deploy" submit={async ({ data }, id) => setDeployed(await write("POST", "v2/deployments", data, id))}>
      <Field
        label="Files"
        name="resources"
        type="file"
        accept=".bpmn,.dmn,.form,.xml"
        multiple
        required
        hint="Processes (.bpmn), decisions (.dmn) and forms (.form). Running instances keep their version."
      />
    </Form>
  );
}

function Deployed({ deployments, unreachedNodes }: Deployment) {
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
      {unreachedNodes.length > 0 && (
        <Notice tone="warn">
          These nodes were not reached, and may still start an earlier version: {unreachedNodes.join(", ")}.
        </Notice>
      )}
    </div>
  );
}
