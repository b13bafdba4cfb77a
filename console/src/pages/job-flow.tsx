// What the Queues page has beside the backlog: priorities, limits of job types, and the tenant's quota.
import { get, write } from "../api";
import { mayWrite, useCaller, useIsAdmin } from "../caller";
import { count } from "../format";
import { Dialog, Field, Form, type Entries } from "../forms/form";
import { often, useRead } from "../hooks";
import { Card, Table, Tile, type Column } from "../parts/layout";
import { Loaded } from "../parts/states";
import { Nothing } from "../parts/values";
import { go } from "../place";
import type { BatchOperation, JobLimit, Quota } from "../replies";
import { useWarnings } from "../warnings";

const bound = (n?: number) => (n ? count(n) : <Nothing />);

const numberIn = (entries: Entries, name: string) => (entries.text(name) === undefined ? undefined : Number(entries.text(name)));

const pathOf = (type = "") => `api/v1/job-limits/${encodeURIComponent(type)}`;

const readLimits = () => get<{ items: JobLimit[] }>("api/v1/job-limits");

function LimitForm({ of, close }: { of?: JobLimit; close: () => void }) {
  function save(entries: Entries, requestId: string) {
    const limit = { perSecond: numberIn(entries, "perSecond"), maxActive: numberIn(entries, "maxActive") };
    return write("PUT", pathOf(of?.type ?? entries.text("type")), limit, requestId).then(close);
  }
  const warn = useWarnings();
  // A limit is replaced whole, so the user must have seen what it is now.
  async function check(entries: Entries) {
    const type = of?.type ?? entries.text("type");
    const now = (await readLimits()).items.find((limit) => limit.type === type);
    if (!now || (now.perSecond === of?.perSecond && now.maxActive === of?.maxActive)) return;
    const bounds = [now.perSecond && `${count(now.perSecond)} a second`, now.maxActive && `${count(now.maxActive)} held at once`];
    const text = `${type} is limited to ${bounds.filter(Boolean).join(" and ")}. This replaces all of that, and an empty field means no bound.`;
    warn([{ about: text, text }]);
  }
  return (
    <Form verb="Save the limit" overwrites check={check} submit={save}>
      {!of && <Field label="Job type" name="type" required />}
      <Field label="Per second" name="perSecond" type="number" min={1} defaultValue={String(of?.perSecond ?? "")} />
      <Field label="Held at once" name="maxActive" type="number" min={1} defaultValue={String(of?.maxActive ?? "")} />
    </Form>
  );
}

const LimitChanges = ({ of }: { of: JobLimit }) => (
  <div class="row">
    <Dialog button="Change" title={`Change the limit of ${of.type}`}>
      {(close) => <LimitForm of={of} close={close} />}
    </Dialog>
    <Dialog button="Remove" title={`Remove the limit of ${of.type}?`}>
      {(close) => (
        <Form
          verb="Remove the limit"
          dangerous
          overwrites
          submit={(_, id) => write("DELETE", pathOf(of.type), {}, id).then(close)}
        >
          <p>Its waiting jobs will be handed out as fast as workers ask for them.</p>
        </Form>
      )}
    </Dialog>
  </div>
);

const columns: Column<JobLimit>[] = [
  { name: "Job type", cell: (limit) => <code>{limit.type}</code> },
  { name: "Per second", numeric: true, cell: (limit) => bound(limit.perSecond) },
  { name: "Held at once", numeric: true, cell: (limit) => bound(limit.maxActive) },
];

export function Limits() {
  const isAdmin = useIsAdmin();
  const reading = useRead(readLimits, [], often);
  if (!reading.value && !reading.error) return null;
  const shown = isAdmin ? [...columns, { name: "Actions", cell: (limit: JobLimit) => <LimitChanges of={limit} /> }] : columns;
  const add = isAdmin && (
    <Dialog button="Set a limit" title="Limit a job type in the whole cluster">
      {(close) => <LimitForm close={close} />}
    </Dialog>
  );
  return (
    <Card title="Limits" aside={add}>
      <Loaded reading={reading}>
        {({ items }) =>
          items.length > 0 ? <Table rows={items} id={(limit) => limit.type} columns={shown} /> : <p>No type has a limit.</p>
        }
      </Loaded>
    </Card>
  );
}

async function prioritize(entries: Entries, requestId: string) {
  const update = { filter: { type: entries.text("type") }, changeset: { priority: numberIn(entries, "priority") } };
  go(`batches/${(await write<BatchOperation>("POST", "v2/jobs/batch-update", update, requestId)).batchOperationKey}`);
}

export const Prioritize = () =>
  mayWrite(useCaller(), "write") ? (
    <Dialog button="Change priority" title="Change the priority of a type's open jobs">
      {() => (
        <Form verb="Change them all" submit={prioritize}>
          <Field label="Job type" name="type" required />
          <Field
            label="Priority"
            name="priority"
            type="number"
            required
            hint="Later jobs get the priority that their model gives."
          />
        </Form>
      )}
    </Dialog>
  ) : null;

/** TenantQuota shows nothing unless the page's tenant has one. */
export function TenantQuota() {
  const [quota] = useRead(() => get<{ items: Quota[] }>("api/v1/quotas"), [], often).value?.items ?? [];
  if (!quota) return null;
  const tile = (label: string, most?: number) => most && <Tile label={label} value={count(most)} />;
  return (
    <Card title={`Quota of ${quota.tenantId}`}>
      <div class="tiles">
        {tile("Starts a second", quota.startsPerSecond)}
        {tile("Stored bytes", quota.storedBytes)}
        {tile("Milliseconds of searching a second", quota.searchMillisPerSecond)}
      </div>
    </Card>
  );
}
