import type { ComponentChildren as Children } from "preact";
import { useState } from "preact/hooks";
import { ask, definitions, get, latestDefinitions, write } from "../api";
import { capital, plural } from "../format";
import { useRead } from "../hooks";
import { labelOf, nameOf, useModel, type Model } from "../model";
import { Empty, Loaded, Notice } from "../parts/states";
import type { Definition, Instance, MigrationProposal, OfDefinition, ProposedMapping } from "../replies";
import { Choice, Form, nothing, Pending } from "./form";

interface Props {
  source: OfDefinition;
  /** active has the elements at which the instance is. The user is asked about those even if their targets are obvious. */
  active?: string[];
  /** children makes the form around the fields. */
  children: (fields: Children, plan: MigrationProposal["migrationPlan"]) => Children;
}

/** checkVersion throws if an instance has been migrated since a dialog was opened, unless that was to the dialog's own target. */
export async function checkVersion(of: Instance, targetKey?: string) {
  const now = await get<Instance>(`api/v1/instances/${of.processInstanceKey}`);
  if (![of.processDefinitionKey, targetKey].includes(now.processDefinitionKey))
    throw new Error(
      `the instance has been migrated to ${now.processDefinitionId} v${now.processDefinitionVersion} meanwhile: close this dialog, and look again`,
    );
}

export const MigrateForm = ({ of, close }: { of: Instance; close: () => void }) => (
  <Migration source={of} active={[...new Set([...of.elements, ...of.waits].map(({ elementId }) => elementId))]}>
    {(fields, plan) => (
      <Form
        verb="Migrate it"
        dangerous
        check={() => checkVersion(of, plan.targetProcessDefinitionKey)}
        submit={(_, id) => write("POST", `v2/process-instances/${of.processInstanceKey}/migration`, plan, id).then(close)}
      >
        {fields}
      </Form>
    )}
  </Migration>
);

/** targetsOf returns the other versions of a process, newest first, and then the latest version of each other process. */
async function targetsOf({ processDefinitionId, processDefinitionKey }: OfDefinition) {
  const [versions, latest] = await Promise.all([definitions({ processDefinitionId }), latestDefinitions()]);
  return [
    ...versions.filter((definition) => definition.processDefinitionKey !== processDefinitionKey),
    ...latest.filter((definition) => definition.processDefinitionId !== processDefinitionId),
  ];
}

/** Migration asks for a target and for the mappings. It proposes only a newer version of the same process. */
export function Migration(props: Props) {
  const { source } = props;
  const targets = useRead(() => targetsOf(source), []);
  const [chosen, choose] = useState<string>();
  const step = (to: Definition) =>
    to.processDefinitionId === source.processDefinitionId ? to.version - source.processDefinitionVersion : 0;
  return (
    <Loaded reading={targets}>
      {(all) => {
        if (all.length === 0) return <Empty title="This process has no other version">Deploy the changed model first.</Empty>;
        const newer = all.find((to) => step(to) > 0);
        const target = chosen === undefined ? newer : all.find((to) => to.processDefinitionKey === chosen);
        const options = all.map((to) => [to.processDefinitionKey, `${to.processDefinitionId} v${to.version}`]);
        return (
          <div class="form">
            <Choice
              label="Target"
              name="target"
              options={newer ? options : [["", "There is no newer version"], ...options]}
              onChoose={choose}
            />
            {target && step(target) < 0 && (
              <Notice tone="warn">This is an older version than v{source.processDefinitionVersion}.</Notice>
            )}
            {target && step(target) === 0 && (
              <Notice tone="warn">This is another process than {source.processDefinitionId}.</Notice>
            )}
            {target && <Mappings key={target.processDefinitionKey} {...props} target={target} />}
          </div>
        );
      }}
    </Loaded>
  );
}

/** Mappings shows what the node proposes, and has it propose again after each choice. It has no rule of its own. */
function Mappings({ source, target, active = [], children }: Props & { target: Definition }) {
  const [from, to] = [useModel(source).value, useModel(target).value];
  const [choices, setChoices] = useState(new Map<string, string>());
  const request = {
    sourceProcessDefinitionKey: source.processDefinitionKey,
    targetProcessDefinitionKey: target.processDefinitionKey,
    mappingInstructions: [...choices].map(([sourceElementId, id]) => ({
      sourceElementId,
      targetElementId: id === nothing ? "" : id,
    })),
    candidatesFor: active,
  };
  const reading = useRead(
    async () => ({ ...(await ask<MigrationProposal>("api/v1/migrations/proposal", request)), choices }),
    [choices],
  );
  return (
    <Loaded reading={reading}>
      {({ migrationPlan, elements, newEventIds, refusals = [], choices: answered }) => {
        const asked = elements.filter(
          ({ sourceElementId: id, targetElementId }) => !targetElementId || active.includes(id) || choices.has(id),
        );
        const fields = (
          <>
            <p>Choose what each element becomes. Jobs, timers and variables stay as they are.</p>
            {asked.map((mapping) => (
              <Mapping
                key={[mapping.sourceElementId, ...mapping.candidates].join()}
                {...{ mapping, from, to }}
                isActive={active.includes(mapping.sourceElementId)}
                choose={(id) => setChoices(new Map(choices).set(mapping.sourceElementId, id))}
              />
            ))}
            <p class="muted">Mapped to their counterparts as well: {plural(elements.length - asked.length, "other element")}.</p>
            {newEventIds.length > 0 && (
              <Notice tone="warn">
                Nothing is mapped to these events, so they are awaited afresh:{" "}
                {newEventIds.map((id) => labelOf(to, id)).join(", ")}. A timer among them begins now.
              </Notice>
            )}
            {refusals.map((refusal) => (
              <Notice tone="bad">{capital(refusal)}</Notice>
            ))}
            {answered !== choices && <Pending />}
          </>
        );
        return children(fields, migrationPlan);
      }}
    </Loaded>
  );
}

const withoutTarget: Record<ProposedMapping["ifUnmapped"], string> = {
  REFUSED: "Nothing: an instance that is here is not migrated",
  WAIT_CLOSED: "Nothing: stop waiting for it",
  NOT_COMPENSATED: "Nothing: it can no longer be undone",
};

interface MappingProps {
  mapping: ProposedMapping;
  from?: Model;
  to?: Model;
  isActive: boolean;
  choose: (id: string) => void;
}

/** A Mapping has no default where it would lose something. */
function Mapping({
  mapping: { sourceElementId, targetElementId, ifUnmapped, candidates },
  from,
  to,
  isActive,
  choose,
}: MappingProps) {
  const harmless = ifUnmapped === "REFUSED" && !isActive;
  const targets = [...new Set([targetElementId ?? [], candidates].flat())].map((id) => [id, labelOf(to, id)]);
  return (
    <Choice
      label={nameOf(from, sourceElementId)}
      name={`target of ${sourceElementId}`}
      required
      chosen={targetElementId ?? (harmless ? nothing : "")}
      options={[["", "Choose an element"], ...targets, [nothing, withoutTarget[ifUnmapped]]]}
      onChoose={choose}
    />
  );
}
