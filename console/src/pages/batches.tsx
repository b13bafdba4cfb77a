import { useState } from "preact/hooks";
import { get, inAllTenants, search, write } from "../api";
import { count, moment, words } from "../format";
import { actions } from "../forms/batch";
import { Action } from "../forms/form";
import { listHeld } from "../forms/hold";
import { often, useRead } from "../hooks";
import { Criteria } from "../parts/criteria";
import { Card, Page, Table, Tile, type Column, type Tone } from "../parts/layout";
import { Empty, Loaded, MissingShards, NoneFound, Notice } from "../parts/states";
import { InstanceLink, Nothing, Pill, When } from "../parts/values";
import { link } from "../place";
import type { BatchOperation, Key } from "../replies";
import { defaultTenant, useShownTenant } from "../tenant";

const tones: Record<BatchOperation["state"], Tone> = {
  CREATED: "warn",
  ACTIVE: "live",
  SUSPENDED: "warn",
  CANCELED: "",
  COMPLETED: "good",
  FAILED: "bad",
};

const state = (of: BatchOperation) => <Pill tone={tones[of.state]}>{words(of.state)}</Pill>;

const verbOf = ({ batchOperationType: type }: BatchOperation) => (type === "UPDATE_JOB" ? "Update jobs" : actions[type].verb);

const columns: Column<BatchOperation>[] = [
  { name: "Operation", cell: (b) => <a href={link(`batches/${b.batchOperationKey}`)}>{verbOf(b)}</a> },
  { name: "State", cell: state },
  { name: "Began", cell: (b) => <When time={b.startDate} /> },
  { name: "By", cell: (b) => b.actorId ?? <Nothing /> },
  { name: "Changed", numeric: true, cell: (b) => count(b.operationsCompletedCount) },
  { name: "Failed", numeric: true, cell: (b) => count(b.operationsFailedCount) },
  { name: "Of", numeric: true, cell: (b) => (b.state === "COMPLETED" ? count(b.operationsTotalCount) : <Nothing />) },
];

const tenantsOf = ({ tenantIds = [defaultTenant] }: BatchOperation) =>
  tenantIds.includes("*") ? "all tenants" : tenantIds.join(", ");

const tenantColumn: Column<BatchOperation> = { name: "Tenants", cell: tenantsOf };

export function BatchesPage() {
  const tenant = useShownTenant();
  const [ofAll, setOfAll] = useState(false);
  const choice = tenant && <button onClick={() => setOfAll(!ofAll)}>{ofAll ? `Show only ${tenant}` : "Show all tenants"}</button>;
  const reading = useRead(() => search<BatchOperation>("batch-operations", ofAll ? inAllTenants : {}), [ofAll], often);
  return (
    <Page title="Batch operations" lead="Each changes all the instances that meet a filter. One that has not ended stays listed.">
      <MissingShards of={reading.value} />
      {reading.value?.page.hasMoreTotalItems && (
        <Notice tone="warn">Only {count(reading.value.items.length)} operations are listed, and there may be others.</Notice>
      )}
      <Card title="Newest operations" aside={choice}>
        <Loaded reading={reading}>
          {({ items: all }) =>
            all.length > 0 ? (
              <Table
                rows={all}
                id={(b) => b.batchOperationKey}
                columns={tenant ? columns.toSpliced(1, 0, tenantColumn) : columns}
              />
            ) : (
              <NoneFound of={reading.value!}>
                <Empty title="No batch operations">
                  Begin one from a filtered list of <a href={link("instances")}>instances</a>, or from the{" "}
                  <a href={link("incidents")}>incidents</a>.
                </Empty>
              </NoneFound>
            )
          }
        </Loaded>
      </Card>
    </Page>
  );
}

const failureColumns: Column<BatchOperation["failures"][number]>[] = [
  {
    name: "Instance",
    cell: ({ processInstanceKey }) => (processInstanceKey ? <InstanceLink to={{ processInstanceKey }} /> : <Nothing />),
  },
  { name: "Reason", cell: (failure) => <div class="cause">{failure.errorMessage}</div> },
];

export function BatchPage({ batchKey }: { batchKey: Key }) {
  const tenant = useShownTenant();
  const reading = useRead(() => get<BatchOperation>(`v2/batch-operations/${batchKey}`), [], often);
  const order = (label: string, route: string) => (
    <Action
      label={batch && tenant ? `${label} in ${tenantsOf(batch)}` : label}
      send={(id) => write("POST", `v2/batch-operations/${batchKey}/${route}`, {}, id)}
    />
  );
  const batch = reading.value;
  const orders = batch && !batch.endDate && (
    <>
      {batch.state === "ACTIVE" ? order("Suspend", "suspension") : order("Resume", "resumption")}
      {order("Cancel the rest", "cancellation")}
    </>
  );
  return (
    <Page
      title={batch ? verbOf(batch) : "Batch operation"}
      beside={batch && state(batch)}
      lead={batch && `key ${batchKey} · began ${moment(batch.startDate)}${batch.actorId ? ` · by ${batch.actorId}` : ""}`}
      aside={orders}
    >
      <Loaded reading={reading}>{(batch) => <Progress of={batch} />}</Loaded>
    </Page>
  );
}

function Progress({ of: batch }: { of: BatchOperation }) {
  const tenant = useShownTenant();
  const { operationsCompletedCount: changed, operationsFailedCount: failed, operationsTotalCount: total } = batch;
  // Unless the index can count the filter's matches, the total is only how many had been found when the work began.
  const sample = useRead(
    async () =>
      batch.filter &&
      search(batch.batchOperationType === "UPDATE_JOB" ? "jobs" : "process-instances", {
        filter: batch.filter,
        page: { limit: 1 },
      }),
    [],
  ).value;
  const done = batch.state === "COMPLETED";
  const known = done || (sample?.page.hasMoreTotalItems === false && changed + failed < total);
  return (
    <>
      {tenant && tenantsOf(batch) !== tenant && (
        <Notice tone="warn">
          You have chosen {tenant}, but this operation changes instances of {tenantsOf(batch)}.
        </Notice>
      )}
      <MissingShards of={batch} />
      {batch.state === "CREATED" && <Notice tone="warn">Some shards have not got this operation. Resuming it tells them.</Notice>}
      <div class="tiles">
        <Tile
          label="Changed"
          value={count(changed)}
          unit={known ? `of ${done ? "" : "about "}${count(total)}` : "of a total that is not known"}
        >
          {known && <progress aria-label="Progress" max={total || 1} value={changed + failed} />}
          {!known && batch.state === "ACTIVE" && <progress aria-label="Progress" />}
        </Tile>
        <Tile label="Failed" value={count(failed)} tone={failed > 0 ? "bad" : ""} />
      </div>
      {batch.holdBefore && <Notice tone="live">{listHeld(undefined, batch.holdBefore)}</Notice>}
      {batch.filter && (
        <Card title="Filter">
          <Criteria filter={batch.filter} />
        </Card>
      )}
      {batch.failures.length > 0 && (
        <Card title="First failures">
          <Table rows={batch.failures} id={(failure) => failure.processInstanceKey ?? ""} columns={failureColumns} />
        </Card>
      )}
    </>
  );
}
