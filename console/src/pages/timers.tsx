import { get } from "../api";
import { brief, count, dayAndHour, hour, plural, relative, sum } from "../format";
import { seldom, useRead } from "../hooks";
import { HourChart } from "../parts/hour-chart";
import { Card, Page, Table } from "../parts/layout";
import { Empty, isWhole, Loaded, MissingShards, Notice } from "../parts/states";
import { Pill } from "../parts/values";
import type { Timers } from "../replies";
import { useShownTenant } from "../tenant";
import { stormFactor, storms, stormTimers } from "../storms";

/** The present hour has partly gone, so the week reaches into one more. */
const hoursAhead = 7 * 24 + 1;
const busiestListed = 10;

interface Hour {
  begins: number;
  timers: number;
  storm: boolean;
}

/** week lists every hour from the present one, which also gets the timers that are overdue. */
function week({ hours }: Timers): Hour[] {
  const first = Math.floor(Date.now() / hour) * hour;
  const timers = Array<number>(hoursAhead).fill(0);
  for (const due of hours) {
    const i = Math.max(0, (Date.parse(due.hour) - first) / hour);
    if (i < hoursAhead) timers[i]! += due.timers;
  }
  // Timers that are hours overdue are not coming. Most belong to suspended instances.
  const overdue = sum(hours, (due) => (Date.parse(due.hour) < first ? due.timers : 0));
  const stormy = storms(timers.with(0, timers[0]! - overdue));
  return timers.map((timers, i) => ({ begins: first + i * hour, timers, storm: stormy.includes(i) }));
}

const ahead = ({ begins }: Hour) => (begins <= Date.now() ? "this hour" : relative(new Date(begins).toJSON()));

export function TimersPage() {
  const tenant = useShownTenant();
  const timers = useRead(() => get<Timers>(`api/v1/timers?hours=${hoursAhead}`), [], seldom);
  return (
    <Page
      title="Timers"
      lead={`Timers ${tenant ? "of all tenants " : ""}that are already scheduled and due in the next seven days, each cycle with its next time. Times are in ${Intl.DateTimeFormat().resolvedOptions().timeZone}.`}
    >
      <MissingShards of={timers.value} />
      <Loaded reading={timers}>
        {(timers) => (isWhole(timers) || timers.hours.length > 0) && <Forecast hours={week(timers)} whole={isWhole(timers)} />}
      </Loaded>
    </Page>
  );
}

function Forecast({ hours, whole }: { hours: Hour[]; whole: boolean }) {
  const total = sum(hours, (h) => h.timers);
  if (total === 0) {
    return (
      <div class="card">
        <Empty title="No timer is due in the next seven days">
          A timer is counted from the moment that an instance reaches it.
        </Empty>
      </div>
    );
  }
  const busiest = hours.filter((h) => h.timers > 0).sort((a, b) => b.timers - a.timers);
  const [storm, ...lesser] = busiest.filter((h) => h.storm);
  return (
    <>
      {storm ? (
        <Notice tone="warn">
          <strong>A storm is coming:</strong> {plural(storm.timers, "timer")} fall due in the hour from {dayAndHour(storm.begins)}{" "}
          ({ahead(storm)}).{lesser.length > 0 && ` It is the largest of ${lesser.length + 1}.`}
        </Notice>
      ) : (
        whole && <Notice tone="good">No storm in sight.</Notice>
      )}
      <Card title="Due by hour" aside={<span class="muted">{plural(total, "timer")}</span>}>
        <HourChart
          bars={hours.map((h) => ({ ...h, height: h.timers, title: `${dayAndHour(h.begins)}: ${plural(h.timers, "timer")}` }))}
          scale={brief}
          label="Timers due in each hour. The table below lists the busiest."
        />
      </Card>
      <Card title="Busiest hours">
        <Table
          rows={busiest.slice(0, busiestListed)}
          id={(h) => h.begins}
          columns={[
            { name: "Hour from", cell: (h) => [dayAndHour(h.begins), " ", h.storm && <Pill tone="warn">Storm</Pill>] },
            { name: "When", cell: ahead },
            { name: "Timers", numeric: true, cell: (h) => count(h.timers) },
            { name: "Of the week's", numeric: true, cell: (h) => `${((100 * h.timers) / total).toFixed(1)}%` },
          ]}
        />
        <footer class="muted">
          A storm is an hour with {count(stormTimers)} timers or more, and {stormFactor} times the mean of the other hours.
        </footer>
      </Card>
    </>
  );
}
