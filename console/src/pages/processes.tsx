import { get, latestDefinitions } from "../api";
import { sum } from "../format";
import { Deploy } from "../forms/deploy";
import { often, seldom, useRead } from "../hooks";
import { Page, Table, type Column } from "../parts/layout";
import { Empty, Loaded, MissingShards } from "../parts/states";
import { Count, Nothing } from "../parts/values";
import { link } from "../place";
import type { Counts, Definition } from "../replies";

/** standings are the counts of a process, each with the state that a search for them asks for. */
export const standings = [
  { label: "Active", member: "active", state: "ACTIVE" },
  { label: "With an incident", member: "withIncident", state: "INCIDENT" },
  { label: "Completed", member: "completed", state: "COMPLETED" },
  { label: "Terminated", member: "terminated", state: "TERMINATED" },
] as const;

export function ProcessesPage() {
  const deployed = useRead(latestDefinitions, [], seldom);
  const counts = useRead(() => get<Counts>("api/v1/counts"), [], often);
  const byProcess = counts.value && !counts.error && Map.groupBy(counts.value.definitions, (d) => d.processDefinitionId);
  const columns: Column<Definition>[] = [
    { name: "Process", cell: (d) => <a href={link(`processes/${d.processDefinitionKey}`)}>{d.processDefinitionId}</a> },
    { name: "Latest version", cell: (d) => `v${d.version}` },
    { name: "File", cell: (d) => <span class="muted">{d.resourceName}</span> },
    ...standings.map(({ label, member, state }) => ({
      name: label,
      numeric: true,
      cell({ processDefinitionId: process }: Definition) {
        if (!byProcess) return <Nothing />;
        const total = sum(byProcess.get(process) ?? [], (version) => version[member]);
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
    </Page>
  );
}
