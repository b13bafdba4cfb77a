import { get } from "../api";
import { brief, count, duration, plural, rate, sum, words } from "../format";
import { often, useRead, type Reading } from "../hooks";
import { Card, Page, Table, Tile, type Column, type Tone } from "../parts/layout";
import { atLeast, isWhole, Loaded, MissingShards, Notice } from "../parts/states";
import { Nothing, Pill } from "../parts/values";
import { link } from "../place";
import { clusterRate, nodeRate, promisedLateness, type Sample, type Counter, type Pulse } from "../pulse";
import type { Cluster, Counts, Move, Node, Shard } from "../replies";
import { useShownTenant } from "../tenant";

/** useWithin returns the words that say whose instances are counted. All else on the page is of the whole cluster. */
function useWithin() {
  const tenant = useShownTenant();
  return tenant ? ` in ${tenant}` : "";
}

export function ClusterPage({ pulse }: { pulse: Reading<Pulse> }) {
  const counts = useRead(() => get<Counts>("api/v1/counts"), [], often);
  const within = useWithin();
  const seen = pulse.value?.cluster;
  const lead =
    seen && `${plural(seen.nodes.length, "node")} and ${plural(seen.shards.length, "shard")}, as node ${seen.self} sees them`;
  return (
    <Page title="Cluster" lead={lead}>
      <Loaded reading={pulse}>
        {({ cluster, samples }) => (
          <>
            <MissingShards of={counts.value} />
            {cluster.zoneRisks?.map((risk) => (
              <Notice key={risk.zone} tone="warn">
                The loss of {risk.zone ? `zone ${risk.zone}` : "the nodes without a zone"} would stop {risk.shards.length} of{" "}
                {plural(cluster.shards.length, "shard")}
                {risk.catalog && " and the catalog"}.
              </Notice>
            ))}
            <Tiles cluster={cluster} samples={samples} counts={counts.error ? undefined : counts.value} />
            {counts.value?.definitions.length === 0 && isWhole(counts.value) && (
              <Notice tone="live">
                Nothing runs{within || " here"} yet. <a href={link("processes")}>Deploy a process and start an instance.</a>
              </Notice>
            )}
            {cluster.moves.length > 0 && <Moves moves={cluster.moves} />}
            <Nodes cluster={cluster} sample={samples.at(-1)} />
            <Shards shards={cluster.shards} />
          </>
        )}
      </Loaded>
    </Page>
  );
}

const latenessTone = (ms: number): Tone => (ms > promisedLateness ? "bad" : ms > promisedLateness / 5 ? "warn" : "");

function Tiles({ cluster, samples, counts }: Pulse & { counts?: Counts }) {
  const within = useWithin();
  const total = (member: "active" | "withIncident") => counts && sum(counts.definitions, (d) => d[member]);
  const [active, stuck] = [total("active"), total("withIncident")];
  // A shard without a leader fires no timers, and cannot say how late they are.
  const lateness = cluster.shards.every((shard) => shard.leader !== null) ? samples.at(-1)?.lateness : undefined;
  const rateTile = (label: string, counter: Counter, alarming?: Tone) => {
    const series = samples.map((sample) => clusterRate(sample, counter));
    const now = series.at(-1);
    return (
      <Tile label={label} value={now === undefined ? "–" : rate(now)} unit="/s" tone={now ? alarming : ""}>
        <Sparkline series={series} />
      </Tile>
    );
  };
  return (
    <div class="tiles">
      <Tile
        label={`Active instances${within}`}
        value={active === undefined ? "–" : atLeast(active, counts)}
        href={link("instances", { state: "ACTIVE" })}
      >
        {!!stuck && (
          <a class="alarm" href={link("incidents")}>
            {brief(stuck)} with an incident{within}
          </a>
        )}
        {stuck === 0 && isWhole(counts) && <span>None with an incident{within}</span>}
      </Tile>
      {rateTile("Started", "started")}
      {rateTile("Completed", "completed")}
      {rateTile("Jobs done", "jobsCompleted")}
      {rateTile("Timers fired", "timersFired")}
      <Tile label="Timer lateness" value={lateness === undefined ? "–" : duration(lateness)} tone={latenessTone(lateness ?? 0)}>
        <Sparkline series={samples.map((sample) => sample.lateness)} />
      </Tile>
      {rateTile("Refused", "refused", "warn")}
      {rateTile("Outcome unknown", "unknown", "warn")}
    </div>
  );
}

function Sparkline({ series }: { series: number[] }) {
  const [top, steps] = [Math.max(1, ...series), Math.max(1, series.length - 1)];
  const line = series.map((value, i) => `${i},${1 - value / top}`).join(" ");
  return (
    <svg class="sparkline" viewBox={`0 -0.1 ${steps} 1.2`} preserveAspectRatio="none" aria-hidden="true">
      {series.length > 1 && <polygon points={`0,1.1 ${line} ${steps},1.1`} />}
      <polyline points={line} />
    </svg>
  );
}

const nodeTones = { READY: "good", RECOVERING: "warn", UNREACHABLE: "bad" } as const;

/** Among more nodes than this, one that is in trouble would be hard to find. */
const fewNodes = 12;

const isWell = (node: Node) => Number(node.state === "READY" && !node.draining);

function Nodes({ cluster, sample }: { cluster: Cluster; sample?: Sample }) {
  const rateColumn = (name: string, counter: Counter): Column<Node> => ({
    name,
    numeric: true,
    cell(node) {
      const perSecond = nodeRate(sample, node.id, counter);
      return perSecond === undefined ? <Nothing /> : rate(perSecond);
    },
  });
  const state = (node: Node) => (
    <>
      <Pill tone={nodeTones[node.state]}>{words(node.state)}</Pill> {node.draining && <Pill tone="warn">Draining</Pill>}
      {node.gone && <small>Silent for so long that its replicas are rebuilt on other nodes.</small>}
      {node.detail && <small>{node.detail}</small>}
    </>
  );
  const led = tally(cluster.shards.map((shard) => shard.leader));
  const held = tally(cluster.shards.flatMap((shard) => shard.replicas));
  const many = cluster.nodes.length > fewNodes;
  return (
    <Card title="Nodes" aside={many && <span class="muted">Those in trouble first</span>}>
      <Table
        rows={many ? [...cluster.nodes].sort((a, b) => isWell(a) - isWell(b)) : cluster.nodes}
        id={(node) => node.id}
        columns={[
          { name: "Node", cell: (node) => <strong>{node.id}</strong> },
          { name: "State", cell: state },
          { name: "Address", cell: (node) => node.address },
          { name: "Zone", cell: (node) => node.zone ?? <Nothing /> },
          { name: "Machine", cell: (node) => node.machine },
          { name: "Up for", numeric: true, cell: (node) => (node.activity ? duration(node.activity.uptime) : <Nothing />) },
          {
            name: "Leads",
            numeric: true,
            cell: (node) => `${led.get(node.id) ?? 0} of ${held.get(node.id) ?? 0}`,
          },
          rateColumn("Started /s", "started"),
          rateColumn("Completed /s", "completed"),
          rateColumn("Refused /s", "refused"),
        ]}
      />
    </Card>
  );
}

function tally<T>(values: T[]) {
  const counts = new Map<T, number>();
  for (const value of values) counts.set(value, (counts.get(value) ?? 0) + 1);
  return counts;
}

const percentOfKeys = (key: string) => (100 * Number(key)) / 2 ** 63;

function Keys({ of }: { of: Shard }) {
  const [from, to] = [percentOfKeys(of.firstKey), percentOfKeys(of.lastKey)];
  return (
    <span class="row" title={`${of.firstKey} to ${of.lastKey}`}>
      <span class="range">
        <span style={{ left: `${from}%`, width: `${to - from}%` }} />
      </span>
      {(to - from).toFixed(1)}%
    </span>
  );
}

const Replicas = ({ of }: { of: Shard }) => (
  <span class="replicas">
    {of.replicas.map((node) => (
      <span class={node === of.leader ? "leader" : undefined}>{node}</span>
    ))}
  </span>
);

/** The page is drawn anew every few seconds, which thousands of rows would make slow. */
const shownShards = 200;

const trouble = (shard: Shard) =>
  shard.leader === null ? Number.MAX_SAFE_INTEGER : latenessTone(shard.timerLateness) ? shard.timerLateness : 0;

function Shards({ shards }: { shards: Shard[] }) {
  function lateness({ leader, timerLateness }: Shard) {
    const tone = latenessTone(timerLateness);
    if (leader === null) return <Nothing />;
    return tone ? <Pill tone={tone}>{duration(timerLateness)}</Pill> : duration(timerLateness);
  }
  const cut = shards.length > shownShards;
  return (
    <Card
      title="Shards"
      aside={cut && <span class="muted">{`${shownShards} of ${count(shards.length)}, those in trouble first`}</span>}
    >
      <Table
        rows={cut ? [...shards].sort((a, b) => trouble(b) - trouble(a)).slice(0, shownShards) : shards}
        id={(shard) => shard.id}
        columns={[
          { name: "Shard", cell: (shard) => <strong>{shard.id}</strong> },
          {
            name: "Leader",
            cell: (shard) =>
              shard.leaderUnknown ? (
                <Pill tone="warn">No report</Pill>
              ) : shard.leader === null ? (
                <Pill tone="bad">No leader</Pill>
              ) : (
                `Node ${shard.leader}`
              ),
          },
          { name: "Replicas on nodes", cell: (shard) => <Replicas of={shard} /> },
          { name: "Share of keys", cell: (shard) => <Keys of={shard} /> },
          {
            name: "Timer lateness",
            numeric: true,
            cell: lateness,
          },
        ]}
      />
    </Card>
  );
}

function Moves({ moves }: { moves: Move[] }) {
  const successors = ({ to, catalog }: Move) =>
    to.map((successor) => (
      <div class="row">
        <Replicas of={successor} /> {!catalog && <span class="muted">as shard {successor.id}</span>}
      </div>
    ));
  return (
    <Card title="Moves in progress">
      <Table
        rows={moves}
        id={(move) => move.from.id}
        columns={[
          { name: "What", cell: (move) => <strong>{move.catalog ? "The catalog" : `Shard ${move.from.id}`}</strong> },
          { name: "Change", cell: (move) => <Pill tone="live">{move.to.length > 1 ? "Splitting" : "Moving"}</Pill> },
          { name: "From nodes", cell: (move) => <Replicas of={move.from} /> },
          { name: "To nodes", cell: successors },
        ]}
      />
    </Card>
  );
}
