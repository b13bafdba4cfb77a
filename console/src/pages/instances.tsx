import { parseJSON } from "../api";
import { duration, moment } from "../format";
import { openChangeAll } from "../forms/batch";
import { Choice, Field } from "../forms/form";
import { AllMatching, Filters, IgnoredFilters, like, readQuery, sharedFilter } from "../parts/filters";
import { Page, Table, type Column } from "../parts/layout";
import { Results } from "../parts/results";
import { Empty } from "../parts/states";
import { InstanceLink, Nothing, ProcessLink, State } from "../parts/values";
import { link, type Query } from "../place";
import type { View } from "../replies";
import { standings } from "./processes";

/** variableFilter reads name=value. A value without quotes also stands for that text, so port=Oslo and zip=12345 need none. */
function variableFilter(text: string) {
  const [name = "", ...rest] = text.split("=");
  const typed = rest.join("=").trim();
  const asText = JSON.stringify(typed);
  try {
    const asJSON = JSON.stringify(parseJSON(typed));
    return { name: name.trim(), value: typed.startsWith('"') ? asJSON : { $in: [asJSON, asText] } };
  } catch {
    return { name: name.trim(), value: asText };
  }
}

const instant = (local?: string) => (local ? (new Date(local).toJSON() ?? local) : undefined);

/** endOf makes a time that names a minute stand for all of that minute. */
const endOf = (local?: string) => local?.replace(/T\d\d:\d\d$/, "$&:59.999");

const between = (from?: string, until?: string) =>
  from || until ? { $gte: instant(from), $lte: instant(endOf(until)) } : undefined;

const onlyEnded = ({ state = "", endedFrom, endedUntil }: Query) =>
  ["ENDED", "COMPLETED", "TERMINATED"].includes(state) || !!(endedFrom || endedUntil);

const truths: Record<string, boolean> = { yes: true, no: false };

const filterOf = ({ businessId, state, variable, from, until, endedFrom, endedUntil, hadIncident, signal, ...query }: Query) => ({
  ...sharedFilter(query),
  ...(state === "INCIDENT" ? { hasIncident: true } : { state: state === "ENDED" ? undefined : state }),
  businessId: businessId?.includes("*") ? like(businessId) : businessId,
  variables: variable && [variableFilter(variable)],
  startDate: between(from, until),
  endDate: between(endedFrom, endedUntil) ?? (state === "ENDED" ? { $exists: true } : undefined),
  // The node refuses any other text.
  hadIncident: hadIncident && Object.hasOwn(truths, hadIncident) ? truths[hadIncident] : hadIncident,
  signalKey: signal,
});

const columns: Column<View>[] = [
  { name: "Instance", cell: (view) => <InstanceLink to={view} /> },
  { name: "State", cell: (view) => <State of={view} /> },
  { name: "Process", cell: (view) => <ProcessLink to={view} /> },
  { name: "Started", cell: (view) => moment(view.startDate) },
  {
    name: "Took",
    numeric: true,
    cell: (view) => (view.endDate ? duration(Date.parse(view.endDate) - Date.parse(view.startDate)) : <Nothing />),
  },
  { name: "Key", numeric: true, cell: (view) => <code class="muted">{view.processInstanceKey}</code> },
];

const ended: Column<View> = { name: "Ended", cell: (view) => view.endDate && moment(view.endDate) };

const narrows = (query: Query) => Object.keys(query).length > 0;

export function InstancesPage({ query: address }: { query: Query }) {
  const query = readQuery(address, [
    "state",
    "businessId",
    "variable",
    "from",
    "until",
    "endedFrom",
    "endedUntil",
    "hadIncident",
    "signal",
  ]);
  const changeAll = (views: View[]) =>
    narrows(query) &&
    views.length > 0 && (
      <AllMatching
        section="instances"
        label="Change all matching"
        open={(shown) => narrows(shown) && openChangeAll(filterOf(shown))}
      />
    );
  const none = narrows(query) ? (
    <Empty title="No instance matches">Instances that ended longer ago than the cluster's retention are no longer kept.</Empty>
  ) : (
    <Empty title="No instances yet">
      Start one from its <a href={link("processes")}>process</a>.
    </Empty>
  );
  return (
    <Page title="Instances" lead={`${onlyEnded(query) ? "The last to end" : "Newest"} first, from all shards.`}>
      <IgnoredFilters address={address} query={query} />
      <Filters section="instances" query={query}>
        <Choice
          label="State"
          name="state"
          chosen={query.state}
          options={[["", "Any"], ...standings.map((s) => [s.state, s.label]), ["ENDED", "Ended"]]}
        />
        <Field label="Business id" name="businessId" defaultValue={query.businessId} placeholder="Exact, or with *" />
        <Field
          label="Variable"
          name="variable"
          defaultValue={query.variable}
          pattern=".+=.*"
          title="name=value"
          placeholder="name=value"
        />
        <Field label="Started from" name="from" type="datetime-local" defaultValue={query.from} />
        <Field label="Started until" name="until" type="datetime-local" defaultValue={query.until} />
        <Field label="Ended from" name="endedFrom" type="datetime-local" defaultValue={query.endedFrom} />
        <Field label="Ended until" name="endedUntil" type="datetime-local" defaultValue={query.endedUntil} />
        <Choice
          label="Ever had an incident"
          name="hadIncident"
          chosen={query.hadIncident}
          options={Object.entries({ "": "Any", yes: "Yes", no: "No" })}
        />
        <Field
          label="Reached by signal"
          name="signal"
          defaultValue={query.signal}
          inputmode="numeric"
          pattern="\d*"
          placeholder="Its key"
        />
      </Filters>

      <Results<View>
        what="process-instances"
        filter={filterOf(query)}
        newestBy={onlyEnded(query) ? "endDate" : "startDate"}
        none={none}
        actions={changeAll}
      >
        {(views) => (
          <Table
            rows={views}
            id={(view) => view.processInstanceKey}
            columns={onlyEnded(query) ? columns.toSpliced(4, 0, ended) : columns}
          />
        )}
      </Results>
    </Page>
  );
}
