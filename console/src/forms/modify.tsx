import { useState } from "preact/hooks";
import { searchUpTo, write } from "../api";
import { moment } from "../format";
import { useRead } from "../hooks";
import { labelOf, nameOf, scopesOf, useModel, type Model } from "../model";
import { Loaded, Notice } from "../parts/states";
import type { ElementInstance, Instance, Variable } from "../replies";
import { useWarnings } from "../warnings";
import { Choice, Form, nothing, VariablesField, type Entries } from "./form";
import { checkVersion } from "./migrate";

interface Props {
  of: Instance;
  close: () => void;
}

export const ModifyForm = (props: Props) => (
  <Loaded reading={useModel(props.of)}>{(model) => <Modification {...props} model={model} />}</Loaded>
);

function Modification({ of, model, close }: Props & { model: Model }) {
  const active = of.elements.map((element) => element.elementId).filter((id) => model.elements.has(id));
  const innermost = active.filter((id) => !active.some((other) => scopesOf(model, other).includes(id)));
  const enterable = [...model.elements.values()].filter(({ type }) => type !== "startEvent" && type !== "boundaryEvent");
  const [from, setFrom] = useState(innermost.length === 1 ? innermost[0]! : "");
  const [to, setTo] = useState("");
  const options = (ids: string[]) => [
    ["", "Choose an element"],
    ...ids.map((id) => [id, labelOf(model, id)]),
    [nothing, "Nothing"],
  ];
  const endsAll = to === nothing && innermost.every((id) => [id, ...scopesOf(model, id)].includes(from));
  const scope = scopesOf(model, to).find((id) => active.includes(id));

  const warn = useWarnings();

  async function check(entries: Entries) {
    await checkVersion(of);
    const hidden = await localCopies(of, scopesOf(model, to), Object.keys(entries.variables()));
    const text = (name: string) =>
      `A subprocess has its own ${name}, which ${nameOf(model, to)} reads instead. Edit that under "Local to".`;
    warn(hidden.map((name) => ({ about: `${to} ${name}`, text: text(name) })));
  }

  async function modify(entries: Entries, requestId: string) {
    if (to === nothing && entries.text("variables"))
      throw new Error("variables are set only with an element that is activated: choose one, or use Set variables");
    const activation = {
      elementId: to,
      ancestorElementInstanceKey: entries.text("ancestor"),
      variableInstructions: [{ variables: entries.variables() }],
    };
    const body = {
      terminateInstructions: from === nothing ? [] : [{ elementId: from }],
      activateInstructions: to === nothing ? [] : [activation],
    };
    await write("POST", `v2/process-instances/${of.processInstanceKey}/modification`, body, requestId);
    close();
  }
  return (
    <Form verb="Modify it" dangerous check={check} submit={modify}>
      <p>Both changes are made together, or neither is.</p>
      <Choice label="Terminate" name="from" required chosen={from} options={options(active)} onChoose={setFrom} />
      <Choice label="Activate" name="to" required options={options(enterable.map(({ id }) => id))} onChoose={setTo} />
      {scope && <Ancestor key={scope} of={of} elementId={scope} name={nameOf(model, scope)} />}
      <VariablesField />
      {from && to && (
        <Notice tone={endsAll ? "warn" : ""}>
          {from !== nothing && `${nameOf(model, from)} is terminated wherever it is active, with all that is inside it. `}
          {to !== nothing && `${nameOf(model, to)} is activated once.`}
          {endsAll && "No element is left active, so the whole instance is terminated. This cannot be undone."}
        </Notice>
      )}
    </Form>
  );
}

const mostAncestors = 1000;

/** localCopies returns those of some names that an active instance of some subprocesses has as its own variables. */
async function localCopies({ processInstanceKey }: Instance, scopes: string[], names: string[]) {
  if (scopes.length === 0 || names.length === 0) return [];
  const active = { processInstanceKey, elementId: { $in: scopes }, state: "ACTIVE" };
  const { items } = await searchUpTo<ElementInstance>("v2/element-instances/search", active, mostAncestors);
  if (items.length === 0) return [];
  const local = { processInstanceKey, name: { $in: names }, scopeKey: { $in: items.map((scope) => scope.elementInstanceKey) } };
  return [...new Set((await searchUpTo<Variable>("v2/variables/search", local, mostAncestors)).items.map(({ name }) => name))];
}

/** Ancestor asks which instance of a scope is meant, if it has several. */
function Ancestor({ of: { processInstanceKey }, elementId, name }: { of: Instance; elementId: string; name: string }) {
  const filter = { processInstanceKey, elementId, state: "ACTIVE" };
  const found = useRead(() => searchUpTo<ElementInstance>("v2/element-instances/search", filter, mostAncestors), []);
  const scopes = found.value?.items.filter(({ type }) => type !== "MULTI_INSTANCE_BODY") ?? [];
  if (scopes.length < 2) return null;
  const options = scopes.map(({ elementInstanceKey: key, startDate }) => [key, `${key}, entered ${moment(startDate)}`]);
  return <Choice label={`Inside which ${name}`} name="ancestor" required options={[["", "Choose one"], ...options]} />;
}
