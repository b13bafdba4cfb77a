import { get, search } from "../api";
import { words } from "../format";
import { openRetryAll } from "../forms/batch";
import { Field } from "../forms/form";
import { Retry } from "../forms/retry";
import { seldom, useRead } from "../hooks";
import { AllMatching, Filters, IgnoredFilters, like, readQuery, sharedFilter } from "../parts/filters";
import { Card, Page, Table, type Column } from "../parts/layout";
import { Results } from "../parts/results";
import { Empty } from "../parts/states";
import { Count, InstanceLink, ProcessLink, When } from "../parts/values";
import { link, type Query } from "../place";
import type { Counts, DefinitionCounts, Incident } from "../replies";

const cause = (incident: Incident) => (
  <div class="cause">
    <strong>{words(incident.errorType)}</strong>
    <small>{incident.errorMessage}</small>
  </div>
);

const columns: Column<Incident>[] = [
  { name: "Instance", cell: (incident) => <InstanceLink to={incident} /> },
  { name: "Cause", cell: cause },
  { name: "Process", cell: (incident) => <ProcessLink to={incident} /> },
  { name: "Element", cell: (incident) => <code>{incident.elementId}</code> },
  { name: "Raised", cell: (incident) => <When time={incident.creationTime} /> },
  { name: "Action", numeric: true, cell: (incident) => <Retry label="Retry" incidents={[incident]} /> },
];

/** A Group is the incidents at one element of one definition. The shards count those without reading them. */
type Group = DefinitionCounts & { elementId: string; incidents: number };

const mostGroups = 10;

const groupFilter = ({ processDefinitionId, processDefinitionVersion, elementId }: Group) => ({
  processDefinitionId,
  processDefinitionVersion,
  elementId,
  state: "ACTIVE",
});

function Example({ of }: { of: Group }) {
  const found = useRead(() => search<Incident>("incidents", { filter: groupFilter(of), page: { limit: 1 } }), []).value?.items[0];
  return found ? cause(found) : null;
}

const groupColumns: Column<Group>[] = [
  {
    name: "Incidents",
    numeric: true,
    cell: (g) => (
      <Count
        of={g.incidents}
        alarming
        href={link("incidents", {
          process: g.processDefinitionId,
          version: String(g.processDefinitionVersion),
          element: g.elementId,
        })}
      />
    ),
  },
  { name: "Process", cell: (g) => <ProcessLink to={g} /> },
  { name: "Element", cell: (g) => <code>{g.elementId}</code> },
  { name: "Cause of the oldest", cell: (g) => <Example of={g} /> },
  { name: "Action", numeric: true, cell: (g) => <button onClick={() => openRetryAll(groupFilter(g))}>Retry all</button> },
];

function Groups() {
  const counts = useRead(() => get<Counts>("api/v1/counts"), [], seldom).value?.definitions ?? [];
  const groups = counts
    .flatMap((definition) => definition.elements.map(({ elementId, incidents }) => ({ ...definition, elementId, incidents })))
    .filter((group) => group.incidents > 0)
    .sort((a, b) => b.incidents - a.incidents);
  if (groups.length === 0) return null;
  return (
    <Card title="Where they are">
      <Table rows={groups.slice(0, mostGroups)} id={(g) => `${g.processDefinitionKey}/${g.elementId}`} columns={groupColumns} />
    </Card>
  );
}

const filterOf = (query: Query) => ({
  ...sharedFilter(query),
  state: "ACTIVE",
  errorMessage: query.message && like(`*${query.message}*`),
});

export function IncidentsPage({ query: address }: { query: Query }) {
  const query = readQuery(address, ["message"]);
  const filter = filterOf(query);
  const retryAll = (incidents: Incident[]) => (
    <>
      {incidents.length > 1 && <Retry label={`Retry these ${incidents.length}`} incidents={incidents} />}
      {incidents.length > 0 && (
        <AllMatching section="incidents" label="Retry all matching" open={(shown) => openRetryAll(filterOf(shown))} />
      )}
    </>
  );
  const none =
    Object.keys(query).length > 0 ? (
      <Empty title="No open incident matches" />
    ) : (
      <Empty title="No open incidents">A job that runs out of retries, or an expression that fails, shows up here.</Empty>
    );
  return (
    <Page title="Incidents" lead="Fix the cause, then retry. If it fails again, a new incident is raised.">
      {Object.keys(query).length === 0 && <Groups />}
      <IgnoredFilters address={address} query={query} />
      <Filters section="incidents" query={query}>
        <Field label="Error contains" name="message" defaultValue={query.message} />
      </Filters>

      <Results<Incident> what="incidents" filter={filter} newestBy="processInstanceStartDate" none={none} actions={retryAll}>
        {(incidents) => <Table rows={incidents} id={(incident) => incident.incidentKey} columns={columns} />}
      </Results>
    </Page>
  );
}
