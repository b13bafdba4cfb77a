// Nodes report counters. Rates are the differences between two surveys of the cluster,
// so no node keeps a history, and the console's begins when it is opened.
import { useRef } from "preact/hooks";
import { get } from "./api";
import { count, plural, sum } from "./format";
import { often, useRead } from "./hooks";
import type { Activity, Cluster } from "./replies";

export type Counter = Exclude<keyof Activity, "uptime">;

/** A Sample is what happened between two surveys. */
export interface Sample {
  /** nodes has the reports of the nodes that ran throughout, by id. */
  nodes: Map<number, { before: Activity; after: Activity }>;
  lateness: number;
}

export interface Pulse {
  cluster: Cluster;
  samples: Sample[];
}

/** keptSamples make about two minutes. */
const keptSamples = 60;
/** A survey has 150 bytes for each shard, so a large cluster is asked less often. This is in milliseconds. */
const pausePerShard = 1;

function sampleBetween(earlier: Cluster, later: Cluster, previous: Sample | undefined): Sample {
  const reported = new Map(earlier.nodes.map((node) => [node.id, node.activity]));
  const sample: Sample = { nodes: new Map(), lateness: Math.max(0, ...later.shards.map((shard) => shard.timerLateness)) };
  for (const { id, activity: after } of later.nodes) {
    const before = reported.get(id);
    if (before && after && after.uptime > before.uptime) sample.nodes.set(id, { before, after });
    // A large cluster gives the same report several times, and then the node's last rate stands.
    const last = previous?.nodes.get(id);
    if (last && after?.uptime === last.after.uptime) sample.nodes.set(id, last);
  }
  return sample;
}

export function nodeRate(sample: Sample | undefined, node: number, counter: Counter) {
  const reports = sample?.nodes.get(node);
  if (!reports) return undefined;
  const { before, after } = reports;
  // A counter falls if the node was restarted while the tab was hidden.
  return (1000 * Math.max(0, after[counter] - before[counter])) / (after.uptime - before.uptime);
}

export const clusterRate = (sample: Sample, counter: Counter) =>
  sum([...sample.nodes.keys()], (node) => nodeRate(sample, node, counter) ?? 0);

export function usePulse(wanted: boolean) {
  const last = useRef<Pulse | undefined>(undefined);
  async function survey() {
    const cluster = await get<Cluster>("api/v1/cluster");
    const samples = last.current
      ? [...last.current.samples, sampleBetween(last.current.cluster, cluster, last.current.samples.at(-1))]
      : [];
    return (last.current = { cluster, samples: samples.slice(-keptSamples) });
  }
  const pause = Math.max(often, pausePerShard * (last.current?.cluster.shards.length ?? 0));
  return useRead(wanted ? survey : () => new Promise<never>(() => {}), [wanted, pause], pause);
}

/** promisedLateness is the contract's bound on a timer, in milliseconds. */
export const promisedLateness = 5000;

/** verdict is the worst thing that can be said of a cluster. */
export function verdict({ nodes, shards, queues = [] }: Cluster): {
  tone: "good" | "warn" | "bad";
  text: string;
  section?: string;
} {
  const leaderless = shards.filter((shard) => shard.leader === null && !shard.leaderUnknown).length;
  const unknown = shards.filter((shard) => shard.leaderUnknown).length;
  const unready = nodes.filter((node) => node.state !== "READY").length;
  if (leaderless > 0) return { tone: "bad", text: `${count(leaderless)} of ${count(shards.length)} shards without a leader` };
  if (shards.some((shard) => shard.timerLateness > promisedLateness)) return { tone: "bad", text: "Timers are late" };
  if (unknown > 0) return { tone: "warn", text: `No report on ${count(unknown)} of ${count(shards.length)} shards` };
  if (unready > 0) return { tone: "warn", text: `${unready} of ${nodes.length} nodes not ready` };
  const unserved = queues.filter((queue) => queue.unserved).length;
  if (unserved > 0) return { tone: "warn", text: `${plural(unserved, "job type")} without workers`, section: "queues" };
  return { tone: "good", text: "Healthy" };
}
