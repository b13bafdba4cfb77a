import { get, latestDefinitions } from "../api";
import { holds, useCaller } from "../caller";
import { sum, words } from "../format";
import { Deploy } from "../forms/deploy";
import { often, seldom, useRead } from "../hooks";
import { Card, Page, Table, type Column } from "../parts/layout";
import { Empty, Loaded, MissingShards } from "../parts/states";
import { Count, Nothing, Pill, When } from "../parts/values";
import { link } from "../place";
import type { AuditEntry, Counts, Definition, DefinitionCounts } from "../replies";

/** standings are the counts of a process, each with the state that a search for them asks for. */
export const standings: { label: string; count: (of: DefinitionCounts) => number; state: string }[] = [
  { label: "Active", count: (of) => of.active - of.suspended, state: "ACTIVE" },
  { label: "With an incident", count: (of) => of.withIncident, state: "INCIDENT" },
  { label: "Suspended", count: (of) => of.suspended, state: "SUSPENDED" },
  { label: "Completed", count: (of) => of.completed, state: "COMPLETED" },
  { label: "Terminated", count: (of) => of.terminated, state: "TERMINATED" },
];

const changeColumns: Column<AuditEntry>[] = [
  { name: "When", cell: (entry) => <When time={entry.time} /> },
  { name: "Who", cell: (entry) => entry.actor ?? <Nothing /> },
  { name: "Action", cell: (entry) => words(entry.action) },
  { name: "What", cell: (entry) => <div class="cause">{entry.subjects.join(", ")}</div> },
];

const mostChanges = 10;

function RecentChanges() {
  const entries = useRead(() => get<{ entries: AuditEntry[] }>("api/v1/audit-log"), [], seldom).value?.entries ?? [];
  const shown = entries.filter((entry) => entry.action !== "BACKUP").slice(0, mostChanges);
  if (shown.length === 0) return null;
  return (
    <Card title="Recent changes">
      <Table rows={shown} id={(entry) => entry.version} columns={changeColumns} />
    </Card>
  );
}

export function ProcessesPage() {
  const caller = useCaller();
  const deployed = useRead(latestDefinitions, [], seldom);
  const counts = useRead(() => get<Counts>("api/v1/counts"), [], often);
  const byProcess = counts.value && !counts.error && Map.groupBy(counts.value.definitions, (d) => d.processDefinitionId);
  const columns: Column<Definition>[] = [
    { name: "Process", cell: (d) => <a href={link(`processes/${d.processDefinitionKey}`)}>{d.processDefinitionId}</a> },
    {
      name: "Latest version",
      cell: (d) => (
        <>
          v{d.version} {d.state === "SUSPENDED" && <Pill tone="warn">Suspended</Pill>}
        </>
      ),
    },
    { name: "File", cell: (d) => <span class="muted">{d.resourceName}</span> },
    ...standings.map(({ label, count, state }) => ({
      name: label,
      numeric: true,
      cell({ processDefinitionId: process }: Definition) {
        if (!byProcess) return <Nothing />;
        const total = sum(byProcess.get(process) ?? [], count);
        return <Count of={total} href={link("instances", { process, state })} alarming={state === "INCIDENT"} />;
      },
    })),
  ];
  return (
    <Page
      title="Processes"
      lead="Counts cover all versions. Instances that have ended count while they are kept."
      aside={<Deploy />}
    >
      <MissingShards of={counts.value} />
      <div class="card">
        <Loaded reading={deployed}>
          {(rows) =>
            rows.length > 0 ? (
              <Table rows={rows} id={(d) => d.processDefinitionId} columns={columns} />
            ) : (
              <Empty title="Nothing is deployed yet">
                Press Deploy and choose a BPMN file, such as <code>examples/models/shipment.bpmn</code> from Millrace's sources.
              </Empty>
            )
          }
        </Loaded>
      </div>
      {holds(caller) && <RecentChanges />}
    </Page>
  );
}
