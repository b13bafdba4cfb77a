import { useState } from "preact/hooks";
import { definitions, write } from "../api";
import { useRead } from "../hooks";
import { useModel, type Model, type ModelElement } from "../model";
import { Empty, Loaded } from "../parts/states";
import type { Definition, Instance } from "../replies";
import { Choice, Form, VariablesField, type Entries } from "./form";

interface Props {
  of: Instance;
  close: () => void;
}

const option = ({ id, name }: ModelElement) => [id, name === id ? id : `${name} (${id})`];

const elementsOf = (model: Model, ids: string[]) => [...new Set(ids)].flatMap((id) => model.elements.get(id) ?? []);

export function ModifyForm({ of, close }: Props) {
  const model = useModel(of);
  async function modify(entries: Entries, requestId: string) {
    const [from, to] = [entries.text("from"), entries.text("to")];
    const body = {
      terminateInstructions: from ? [{ elementId: from }] : [],
      activateInstructions: to ? [{ elementId: to, variableInstructions: [{ variables: entries.variables() }] }] : [],
    };
    await write("POST", `v2/process-instances/${of.processInstanceKey}/modification`, body, requestId);
    close();
  }
  return (
    <Loaded reading={model}>
      {(model) => {
        // Scopes come before what is inside them, so the last is the likeliest to be meant.
        const active = elementsOf(
          model,
          of.elements.map((element) => element.elementId),
        ).reverse();
        const enterable = [...model.elements.values()].filter(({ type }) => type !== "startEvent" && type !== "boundaryEvent");
        return (
          <Form verb="Modify it" dangerous submit={modify}>
            <p>Both changes are made together, or neither is. An instance that is left with nothing active is terminated.</p>
            <Choice label="Terminate" name="from" options={[...active.map(option), ["", "Nothing"]]} />
            <Choice label="Activate" name="to" options={[["", "Nothing"], ...enterable.map(option)]} />
            <VariablesField />
          </Form>
        );
      }}
    </Loaded>
  );
}

export function MigrateForm({ of, close }: Props) {
  const versions = useRead(() => definitions({ processDefinitionId: of.processDefinitionId }), []);
  const [chosen, choose] = useState<string>();
  return (
    <Loaded reading={versions}>
      {(all) => {
        const others = all.filter((definition) => definition.processDefinitionKey !== of.processDefinitionKey);
        const target = others.find((definition) => definition.processDefinitionKey === chosen) ?? others[0];
        if (!target) return <Empty title="This process has no other version">Deploy the changed model first.</Empty>;
        return (
          <div class="form">
            <div class="field">
              <label for="migration-target">Target</label>
              <select
                id="migration-target"
                value={target.processDefinitionKey}
                onChange={(event) => choose(event.currentTarget.value)}
              >
                {others.map((definition) => (
                  <option value={definition.processDefinitionKey}>
                    {definition.processDefinitionId} v{definition.version}
                  </option>
                ))}
              </select>
            </div>
            <Mappings key={target.processDefinitionKey} of={of} target={target} close={close} />
          </div>
        );
      }}
    </Loaded>
  );
}

/** Mappings asks what each active element and each awaited event becomes. It proposes the element that has the same id. */
function Mappings({ of, target, close }: Props & { target: Definition }) {
  const from = useModel(of);
  const to = useModel(target);
  if (!from.value) return <Loaded reading={from}>{() => null}</Loaded>;
  const source = from.value;
  const active = of.elements.map((element) => element.elementId);
  const asked = elementsOf(source, [...active, ...of.waits.map((wait) => wait.elementId)]);

  async function migrate(entries: Entries, requestId: string) {
    // A token may wait at a gateway, which the instance does not list among its active elements.
    const gateways = [...source.elements.values()].filter(
      ({ id, type }) =>
        /^(parallel|inclusive)Gateway$/.test(type) && !active.includes(id) && to.value?.elements.get(id)?.type === type,
    );
    const mappingInstructions = [
      ...asked.map(({ id }) => ({ sourceElementId: id, targetElementId: entries.text(id) })),
      ...gateways.map(({ id }) => ({ sourceElementId: id, targetElementId: id })),
    ].filter((mapping) => mapping.targetElementId);
    const body = { targetProcessDefinitionKey: target.processDefinitionKey, mappingInstructions };
    await write("POST", `v2/process-instances/${of.processInstanceKey}/migration`, body, requestId);
    close();
  }
  return (
    <Loaded reading={to}>
      {(model) => (
        <Form verb="Migrate it" dangerous submit={migrate}>
          <p>Choose what each element becomes. Jobs, timers and variables stay as they are.</p>
          {asked.map(({ id, name, type }) => (
            <Choice
              key={id}
              label={name}
              name={id}
              chosen={model.elements.get(id)?.type === type ? id : ""}
              options={[
                ["", active.includes(id) ? "Choose an element" : "Nothing: stop waiting for it"],
                ...[...model.elements.values()].filter((element) => element.type === type).map(option),
              ]}
            />
          ))}
        </Form>
      )}
    </Loaded>
  );
}
