import { get, statistics } from "../api";
import type { Mark } from "../drawing";
import { brief, count, dayAndHour, duration, hour } from "../format";
import { Choice } from "../forms/form";
import { seldom, useRead } from "../hooks";
import { useModel, type Model } from "../model";
import { Diagram } from "../parts/diagram";
import { HourChart } from "../parts/hour-chart";
import { Card, Page, Table, type Column } from "../parts/layout";
import { Empty, Loaded, MissingShards, NoneFound, Notice } from "../parts/states";
import { Nothing } from "../parts/values";
import { go, here, link, type Query } from "../place";
import type { Definition, Key, RunGroup, Runs, Statistics } from "../replies";

interface Measure {
  name: keyof Runs;
  label: string;
  isTime?: boolean;
}

const measures: Measure[] = [
  { name: "completed", label: "Completed" },
  { name: "terminated", label: "Terminated" },
  { name: "incidents", label: "Incidents" },
  { name: "p50Ms", label: "Median", isTime: true },
  { name: "p95Ms", label: "95th percentile", isTime: true },
  { name: "totalMs", label: "Total time", isTime: true },
];

const periods: [string, string][] = [
  ["", "All that is kept"],
  ["168", "Last 7 days"],
  ["24", "Last 24 hours"],
  ["3", "Last 3 hours"],
];

const heatLevels = 5;
const chartedHours = { least: 24, most: 14 * 24 };

const show = (measure: Measure, n: number) => (measure.isTime ? duration(n) : brief(n));

const figures: Column<Runs>[] = measures.map(({ name, label, isTime }) => ({
  name: label,
  numeric: true,
  cell: (runs) => (!isTime ? count(runs[name]) : runs.completed > 0 ? duration(runs[name]) : <Nothing />),
}));

/** A Selection is what the address asks for. */
interface Selection {
  path: string;
  query: Query;
  measure: Measure;
  definition: Definition;
}

export function DurationsPage({ definitionKey, query }: { definitionKey: Key; query: Query }) {
  const definition = useRead(() => get<Definition>(`v2/process-definitions/${definitionKey}`), [], seldom);
  const measure = measures.find(({ name }) => name === query.measure) ?? measures.find(({ name }) => name === "p95Ms")!;
  const process = definition.value && (
    <a href={link(`processes/${definitionKey}`)}>
      {definition.value.processDefinitionId} v{definition.value.version}
    </a>
  );
  return (
    <Page
      title="Durations"
      beside={process}
      lead="Runs count in the hour in which they ended, and each item of a multi-instance step is one run. Choose an element to see it over time."
    >
      <Loaded reading={definition}>
        {(definition) => <Durations of={{ path: `durations/${definitionKey}`, query, measure, definition }} />}
      </Loaded>
    </Page>
  );
}

/** useStatistics has no value while the one that it last read is for another request. */
function useStatistics({ definition, query }: Selection, members: object) {
  const asked = JSON.stringify([query.hours, members]);
  const read = async () => {
    const from = query.hours ? new Date(Date.now() - Number(query.hours) * hour) : undefined;
    return { asked, answer: await statistics({ processDefinitionKey: definition.processDefinitionKey, from, ...members }) };
  };
  const { value, error } = useRead(read, [asked], seldom);
  return { value: value?.asked === asked ? value.answer : undefined, error };
}

const valueFilter = ({ variable, value }: Query) => (value ? { variable, value } : {});

function Durations({ of }: { of: Selection }) {
  const { path, query, measure, definition } = of;
  const model = useModel(definition);
  const elements = useStatistics(of, valueFilter(query));
  // A diagram keeps its first handler, so this must not use the query of that time.
  const change = (changes: Query) => go(path, { ...here().query, ...changes });
  return (
    <>
      <div class="filters" key={[query.measure, query.hours, query.variable].join()}>
        <Choice
          label="Show"
          name="measure"
          chosen={measure.name}
          options={measures.map(({ name, label }) => [name, label])}
          onChoose={(measure) => change({ measure })}
        />
        <Choice label="Period" name="hours" chosen={query.hours} options={periods} onChoose={(hours) => change({ hours })} />
        <Choice
          label="Indexed variable"
          name="variable"
          chosen={query.variable}
          options={[["", "None"], ...definition.indexedVariables.map((name) => [name, name])]}
          onChoose={(variable) => change({ variable, value: undefined })}
        />
      </div>
      <MissingShards of={elements.value} />
      {query.value && (
        <Notice tone={elements.value?.partial ? "warn" : "live"}>
          Only the runs with <code>{`${query.variable} = ${query.value}`}</code>.{" "}
          {elements.value?.partial && "Some are left out, because the variable had too many values. "}
          <a href={link(path, { ...query, value: undefined })}>Show all values</a>
        </Notice>
      )}
      <Loaded reading={model}>
        {(model) => {
          const subject = nameOf(model, query.element);
          return (
            <>
              {measure.isTime && <CutShort of={elements.value} model={model} />}
              <Diagram model={model} marks={heat(of, elements.value)} onPick={(element) => change({ element })} />
              <OverTime of={of} subject={subject} />
              <Card title="By element">
                <Loaded reading={elements}>
                  {(answer) => (
                    <Groups
                      of={answer}
                      heading="Element"
                      name={({ elementId }) => (
                        <a href={link(path, { ...query, element: elementId })}>{nameOf(model, elementId)}</a>
                      )}
                    />
                  )}
                </Loaded>
              </Card>
              {query.variable && <Values of={of} subject={subject} />}
            </>
          );
        }}
      </Loaded>
    </>
  );
}

const nameOf = (model: Model, id?: string) => (id ? (model.elements.get(id)?.name ?? id) : "Whole instances");

/** CutShort names the elements that may be slower than their figures say. */
function CutShort({ of, model }: { of?: Statistics; model: Model }) {
  const groups = of?.groups.filter((group) => group.terminated > 0) ?? [];
  if (groups.length === 0) return null;
  const shares = groups.map(
    (g) => `${nameOf(model, g.elementId)} (${count(g.terminated)} of ${count(g.terminated + g.completed)})`,
  );
  return (
    <Notice tone="warn">
      The times are those of completed runs. They leave out the runs that a boundary event or a cancellation has ended, which may
      be the slowest: {shares.join(", ")}.
    </Notice>
  );
}

/** heat colours each element by its share of the greatest figure. */
function heat({ measure, query }: Selection, answer?: Statistics): Mark[] {
  const groups = answer?.groups.filter((group) => group.elementId && group[measure.name] > 0) ?? [];
  const most = Math.max(...groups.map((group) => group[measure.name]));
  const marks = groups.map((group) => ({
    id: group.elementId!,
    classes: ["hot", `heat-${Math.ceil((heatLevels * group[measure.name]) / most)}`],
    active: show(measure, group[measure.name]),
  }));
  return query.element ? [...marks, { id: query.element, classes: ["concerned"] }] : marks;
}

const NoRuns = ({ of }: { of: Statistics }) => (
  <NoneFound of={of}>
    <Empty title="No run has ended in this period" />
  </NoneFound>
);

/** Groups begins with those that have taken the most time. */
function Groups({ of, heading, name }: { of: Statistics; heading: string; name: Column<RunGroup>["cell"] }) {
  const { groups, others } = of;
  const rows: RunGroup[] = groups.toSorted((a, b) => b.totalMs - a.totalMs);
  if (others.completed + others.terminated + others.incidents > 0) rows.push(others);
  if (rows.length === 0) return <NoRuns of={of} />;
  return (
    <Table
      rows={rows}
      id={(row) => (row === others ? 0 : (row.elementId ?? row.value ?? ""))}
      columns={[{ name: heading, cell: (row) => (row === others ? "Not counted apart" : name(row)) }, ...figures]}
    />
  );
}

function OverTime({ of, subject }: { of: Selection; subject: string }) {
  const { measure, query } = of;
  const hours = useStatistics(of, { groupBy: "hour", elementId: query.element, ...valueFilter(query) });
  function chart({ groups }: Statistics) {
    const byHour = new Map(groups.map((group) => [Date.parse(group.hour!), group]));
    const last = Math.max(Math.floor(Date.now() / hour) * hour, ...byHour.keys());
    const length = Math.min(chartedHours.most, Math.max(chartedHours.least, (last - Math.min(...byHour.keys())) / hour + 1));
    const bars = Array.from({ length }, (_, i) => {
      const begins = last - (length - 1 - i) * hour;
      const runs = byHour.get(begins);
      const told = runs ? `${show(measure, runs[measure.name])} (${count(runs.completed)} completed)` : "no runs";
      return { begins, height: runs?.[measure.name] ?? 0, title: `${dayAndHour(begins)}: ${told}` };
    });
    return <HourChart bars={bars} scale={(most) => show(measure, most)} label={`${measure.label} of ${subject} in each hour`} />;
  }
  return (
    <Card title="Over time" aside={<span class="muted">{`${subject} · ${measure.label}`}</span>}>
      <Loaded reading={hours}>{(answer) => (answer.groups.length > 0 ? chart(answer) : <NoRuns of={answer} />)}</Loaded>
    </Card>
  );
}

function Values({ of, subject }: { of: Selection; subject: string }) {
  const { path, query } = of;
  const values = useStatistics(of, { groupBy: "value", elementId: query.element, variable: query.variable });
  return (
    <Card title={`By ${query.variable}`} aside={<span class="muted">{subject}</span>}>
      <Loaded reading={values}>
        {(answer) => (
          <Groups of={answer} heading="Value" name={({ value }) => <a href={link(path, { ...query, value })}>{value}</a>} />
        )}
      </Loaded>
    </Card>
  );
}
