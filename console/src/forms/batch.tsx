import { useState } from "preact/hooks";
import { ask, write } from "../api";
import { plural } from "../format";
import { useRead } from "../hooks";
import { Loaded, MissingShards } from "../parts/states";
import { go } from "../place";
import type { BatchOperation, BatchPreview, BatchType } from "../replies";
import { Dialog, Field, Form, type Entries } from "./form";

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
    effect: "will have all their incidents retried once.",
  },
  CANCEL_PROCESS_INSTANCE: {
    verb: "Cancel instances",
    route: "cancellation",
    effect: "will be cancelled, with their children. This cannot be undone.",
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
    effect: "will stand still until they are resumed.",
  },
  RESUME_PROCESS_INSTANCE: {
    verb: "Resume instances",
    route: "resumption",
    effect: "will go on. Their overdue timers fire at once.",
  },
  DELETE_PROCESS_INSTANCE: {
    verb: "Erase ended instances",
    route: "deletion",
    effect:
      "will be erased, with their journals and variables. A result that a start awaited stays for its repeats until the dedup window ends. This cannot be undone.",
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

function instructions(type: BatchType, target?: string, elements?: string) {
  if (type === "MIGRATE_PROCESS_INSTANCE")
    return { migrationPlan: { targetProcessDefinitionKey: target, mappingInstructions: pairs(elements) } };
  return type === "MODIFY_PROCESS_INSTANCE" ? { moveInstructions: pairs(elements) } : {};
}

/** BatchForm shows how many instances an operation would change, and begins it. */
function BatchForm({ type, filter, effect = actions[type].effect }: { type: BatchType; filter: object; effect?: string }) {
  const [target, setTarget] = useState("");
  const [elements, setElements] = useState("");
  const { verb, route } = actions[type];
  const body = { filter, ...instructions(type, target, elements) };
  const preview = useRead(
    () => ask<BatchPreview>("api/v1/batch-operations/preview", { ...body, batchOperationType: type }),
    [JSON.stringify(body)],
  );
  async function begin(_: Entries, requestId: string) {
    const { batchOperationKey } = await write<BatchOperation>("POST", `v2/process-instances/${route}`, body, requestId);
    go(`batches/${batchOperationKey}`);
  }
  return (
    <Form verb={verb} dangerous={type !== "RESOLVE_INCIDENT" && type !== "RESUME_PROCESS_INSTANCE"} submit={begin}>
      {type === "MIGRATE_PROCESS_INSTANCE" && (
        <Field
          label="Target definition key"
          name="target"
          required
          pattern="\d+"
          onInput={(event) => setTarget(event.currentTarget.value)}
        />
      )}
      {(type === "MIGRATE_PROCESS_INSTANCE" || type === "MODIFY_PROCESS_INSTANCE") && (
        <Field
          label="Elements"
          name="elements"
          required
          pattern={pairsPattern}
          placeholder="source=target, source=target"
          hint="The ids of the elements where instances are now, and where they are to be."
          onInput={(event) => setElements(event.currentTarget.value)}
        />
      )}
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
          </>
        )}
      </Loaded>
    </Form>
  );
}

/** An IncidentFilter is a search of open incidents. */
interface IncidentFilter {
  elementId?: string;
  errorMessage?: unknown;
  state: string;
}

/** RetryAll retries the incidents that a search finds, and no other of their instances' incidents. */
export function RetryAll({ filter, label = "Retry all matching" }: { filter: IncidentFilter; label?: string }) {
  const { elementId, errorMessage, state: _, ...ofInstance } = filter;
  const selection = { ...ofInstance, hasIncident: true, incidentElementId: elementId, incidentErrorMessage: errorMessage };
  return (
    <Dialog button={label} title="Retry all matching incidents">
      {() => <BatchForm type="RESOLVE_INCIDENT" filter={selection} effect="will have their matching incidents retried once." />}
    </Dialog>
  );
}

export const ChangeAll = ({ filter }: { filter: object }) => (
  <Dialog button="Change all matching" title="Change all matching instances">
    {() => <AnyBatchForm filter={filter} />}
  </Dialog>
);

function AnyBatchForm({ filter }: { filter: object }) {
  const [type, setType] = useState<BatchType>("RESOLVE_INCIDENT");
  return (
    <div class="form">
      <div class="field">
        <label for="batch-type">Operation</label>
        <select id="batch-type" value={type} onChange={(event) => setType(event.currentTarget.value as BatchType)}>
          {Object.entries(actions).map(([value, { verb }]) => (
            <option value={value}>{verb}</option>
          ))}
        </select>
      </div>
      <BatchForm key={type} type={type} filter={filter} />
    </div>
  );
}
