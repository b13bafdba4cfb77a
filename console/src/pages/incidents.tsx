import { words } from "../format";
import { RetryAll } from "../forms/batch";
import { Field } from "../forms/form";
import { Retry } from "../forms/retry";
import { Filters, sharedFilter } from "../parts/filters";
import { Page, Table, type Column } from "../parts/layout";
import { Results } from "../parts/results";
import { Empty } from "../parts/states";
import { InstanceLink, ProcessLink, When } from "../parts/values";
import type { Query } from "../place";
import type { Incident } from "../replies";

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

export function IncidentsPage({ query }: { query: Query }) {
  const filter = { ...sharedFilter(query), state: "ACTIVE", errorMessage: query.message && { $like: `*${query.message}*` } };
  const retryAll = (incidents: Incident[]) => (
    <>
      {incidents.length > 1 && <Retry label={`Retry these ${incidents.length}`} incidents={incidents} />}
      {incidents.length > 0 && <RetryAll filter={filter} />}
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
      <Filters section="incidents" query={query}>
        <Field label="Error contains" name="message" defaultValue={query.message} />
      </Filters>

      <Results<Incident> what="incidents" filter={filter} newestBy="processInstanceStartDate" none={none} actions={retryAll}>
        {(incidents) => <Table rows={incidents} id={(incident) => incident.incidentKey} columns={columns} />}
      </Results>
    </Page>
  );
}
