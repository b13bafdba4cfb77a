import type { ComponentChildren as Children } from "preact";
import { useState } from "preact/hooks";
import { ask, get, write } from "../api";
import { plural } from "../format";
import { useRead } from "../hooks";
import { Criteria } from "../parts/criteria";
import type { sharedFilter } from "../parts/filters";
import { Empty, Loaded, MissingShards, NoneFound, Notice } from "../parts/states";
import { go } from "../place";
import type { BatchOperation, BatchPreview, BatchType, Counts } from "../replies";
import { Choice, Field, Form, openDialog, Pending, type Entries } from "./form";
import { whileSuspended } from "./hold";
import { Migration } from "./migrate";

interface Action {
  verb: string;
  route: string;
  /** effect completes a sentence that begins with the number of instances. */
  effect: string;
}

export const actions: Record<BatchType, Action> = {
  RESOLVE_INCIDENT: {
    verb: "Retry incidents",
    route: "incident-resolution",
    effect: "will have all their incidents retried once. A caller whose only incidents are in its children is not among them.",
  },
  CANCEL_PROCESS_INSTANCE: {
    verb: "Cancel instances",
    route: "cancellation",
    effect:
      "will be cancelled, with their children. A called instance is not among them, and ends only with its caller. This cannot be undone.",
  },
  MIGRATE_PROCESS_INSTANCE: {
    verb: "Migrate instances",
    route: "migration",
    effect: "will be migrated. Those whose active elements are not all mapped are left as they are.",
  },
  MODIFY_PROCESS_INSTANCE: { verb: "Move to another element", route: "modification", effect: "will be moved." },
  SUSPEND_PROCESS_INSTANCE: {
    verb: "Suspend instances",
    route: "suspension",
    effect: `will be suspended. ${whileSuspended}`,
  },
  RESUME_PROCESS_INSTANCE: {
    verb: "Resume instances",
    route: "resumption",
    effect: "will go on. Their held tokens move, and their overdue timers fire at once.",
  },
  DELETE_PROCESS_INSTANCE: {
    verb: "Erase ended instances",
    route: "deletion",
    effect:
      "will be erased, with their journals and variables, and with the instances that they called. A result that a start awaited stays for its repeats until the dedup window ends. This cannot be undone.",
  },
};

const pairsPattern = String.raw`[^=,]+=[^=,]+(,[^=,]+=[^=,]+)*`;

/** pairs reads "source=target, source=target". */
const pairs = (text = "") =>
  text
    .split(",")
    .map((pair) => pair.split("=").map((id) => id.trim()))
    .filter(([source, target]) => source && target)
    .map(([sourceElementId, targetElementId]) => ({ sourceElementId, targetElementId }));

interface BatchProps {
  type: BatchType;
  filter: object;
  /** instructions are the other members of the request, and children the fields that give them. */
  instructions?: object;
  effect?: string;
  children?: Children;
}

/** BatchForm says which instances an operation would change, and how many, and begins it. */
function BatchForm({ type, filter, instructions, effect = actions[type].effect, children }: BatchProps) {
  const { verb, route } = actions[type];
  const body = { filter, ...instructions };
  const preview = useRead(
    () => ask<BatchPreview>("api/v1/batch-operations/preview", { ...body, batchOperationType: type }),
    [JSON.stringify(body)],
  );
  async function begin(_: Entries, requestId: string) {
    const { batchOperationKey } = await write<BatchOperation>("POST", `v2/process-instances/${route}`, body, requestId);
    go(`batches/${batchOperationKey}`);
  }
  if (!preview.value && !children) return <Loaded reading={preview}>{() => null}</Loaded>;
  return (
    <Form verb={verb} dangerous={type !== "RESOLVE_INCIDENT" && type !== "RESUME_PROCESS_INSTANCE"} submit={begin}>
      {children}
      {!preview.value && !preview.error && <Pending />}
      <Loaded reading={preview}>
        {(found) => (
          <>
            <MissingShards of={found} />
            <p>
              <strong>
                {found.hasMoreTotalItems && "At least "}
                {plural(found.totalItems, "instance")}
              </strong>{" "}
              {effect}
            </p>
            {found.hasMoreTotalItems && <Notice tone="warn">The count stopped there, so there may be many times as many.</Notice>}
          </>
        )}
      </Loaded>
      <div>
        It takes each instance of which all this is true when its turn comes:
        <Criteria filter={filter} />
      </div>
    </Form>
  );
}

function MoveAll({ filter }: { filter: object }) {
  const [elements, setElements] = useState("");
  return (
    <BatchForm type="MODIFY_PROCESS_INSTANCE" filter={filter} instructions={{ moveInstructions: pairs(elements) }}>
      <Field
        label="Elements"
        name="elements"
        required
        pattern={pairsPattern}
        placeholder="source=target, source=target"
        hint="The ids of the elements where instances are now, and where they are to be."
        onInput={(event) => setElements(event.currentTarget.value)}
      />
    </BatchForm>
  );
}

function SuspendAll({ filter }: { filter: object }) {
  const [elements, setElements] = useState("");
  const ids = elements.split(/[\s,]+/).filter(Boolean);
  return (
    <BatchForm type="SUSPEND_PROCESS_INSTANCE" filter={filter} instructions={ids.length > 0 ? { holdBefore: ids } : {}}>
      <Field
        label="Hold tokens before"
        name="holdBefore"
        placeholder="id, id"
        hint="Optional. A token that comes to one of these elements waits in front of it until its instance is resumed."
        onInput={(event) => setElements(event.currentTarget.value)}
      />
    </BatchForm>
  );
}

type InstanceFilter = ReturnType<typeof sharedFilter>;

/** MigrateAll takes one source version at a time, because mappings are made for one. */
function MigrateAll({ filter }: { filter: InstanceFilter }) {
  const counts = useRead(() => get<Counts>("api/v1/counts"), []);
  const sources = (counts.value?.definitions ?? []).filter(
    (d) =>
      d.active > 0 &&
      (["processDefinitionId", "processDefinitionVersion"] as const).every((field) => (filter[field] ?? d[field]) === d[field]),
  );
  const [at, choose] = useState("0");
  const source = sources[Number(at)];
  if (!source)
    return (
      <Loaded reading={counts}>
        {(found) => (
          <NoneFound of={found}>
            <Empty title="No active instance matches" />
          </NoneFound>
        )}
      </Loaded>
    );
  const { processDefinitionId, processDefinitionVersion } = source;
  return (
    <>
      <Choice
        label="From"
        name="source"
        options={sources.map((s, n) => [String(n), `${s.processDefinitionId} v${s.processDefinitionVersion}`])}
        onChoose={choose}
      />
      <Migration key={at} source={source}>
        {(fields, migrationPlan) => (
          <BatchForm
            type="MIGRATE_PROCESS_INSTANCE"
            filter={{ ...filter, processDefinitionId, processDefinitionVersion }}
            instructions={{ migrationPlan }}
          >
            {fields}
          </BatchForm>
        )}
      </Migration>
    </>
  );
}

/** An IncidentFilter is a search of open incidents. */
interface IncidentFilter {
  processInstanceKey?: string;
  elementId?: string;
  errorMessage?: unknown;
  state: string;
}

/** openRetryAll offers to retry the incidents that a search finds, and no other of their instances' incidents. */
export function openRetryAll({ elementId, errorMessage, state: _, ...ofInstance }: IncidentFilter) {
  const selection = { ...ofInstance, hasIncident: true, incidentElementId: elementId, incidentErrorMessage: errorMessage };
  openDialog("Retry all matching incidents", () => (
    <BatchForm type="RESOLVE_INCIDENT" filter={selection} effect="will have their matching incidents retried once." />
  ));
}

export const openChangeAll = (filter: InstanceFilter) =>
  openDialog("Change all matching instances", () => <AnyBatchForm filter={filter} />);

/** ownForms has those of the operations that take more than a filter. */
const ownForms: Partial<Record<BatchType, (props: { filter: InstanceFilter }) => Children>> = {
  MIGRATE_PROCESS_INSTANCE: MigrateAll,
  MODIFY_PROCESS_INSTANCE: MoveAll,
  SUSPEND_PROCESS_INSTANCE: SuspendAll,
};

function AnyBatchForm({ filter }: { filter: InstanceFilter }) {
  const [type, setType] = useState<BatchType>("RESOLVE_INCIDENT");
  const options = Object.entries(actions).map(([value, { verb }]) => [value, verb]);
  const Operation = ownForms[type] ?? BatchForm;
  return (
    <div class="form">
      <Choice label="Operation" name="type" options={options} onChoose={(chosen) => setType(chosen as BatchType)} />
      <Operation key={type} type={type} filter={filter} />
    </div>
  );
}
