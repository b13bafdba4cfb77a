import { holds, useCaller } from "../caller";
import { count, duration, plural } from "../format";
import type { Reading } from "../hooks";
import { Card, Page, Table, type Column } from "../parts/layout";
import { Empty, Loaded, MissingShards, NoneFound } from "../parts/states";
import { Nothing, Pill } from "../parts/values";
import type { Pulse } from "../pulse";
import type { JobQueue } from "../replies";
import { Limits, Prioritize, TenantQuota } from "./job-flow";

function workers(queue: JobQueue) {
  // A lease does not tell a busy worker from a dead one.
  const held = queue.held ? ` ${plural(queue.held, "job")} held` : "";
  if (queue.unserved) return [<Pill tone="bad">None for {duration(queue.idle)}</Pill>, held];
  if (queue.workers.length === 0) return [<Pill tone={held ? "" : "warn"}>{held ? "No recent poll" : "None"}</Pill>, held];
  return queue.workers.map((name) => name || "(no name)").join(", ");
}

const columns: Column<JobQueue>[] = [
  { name: "Job type", cell: (queue) => <code>{queue.type}</code> },
  { name: "Workers", cell: workers },
  { name: "Waiting", numeric: true, cell: (queue) => (queue.counting ? "≥ " : "") + count(queue.waiting) },
  { name: "Oldest", numeric: true, cell: (queue) => (queue.waiting > 0 ? duration(queue.oldestAge) : <Nothing />) },
];

export function QueuesPage({ pulse }: { pulse: Reading<Pulse> }) {
  const leaderless = pulse.value?.cluster.shards.filter((shard) => shard.leader === null) ?? [];
  const gathered = { missingShards: leaderless.map((shard) => shard.id) };
  const readsLimits = holds(useCaller());
  return (
    <Page title="Queues" lead="The jobs that no worker holds, and the workers that have polled in the last 70 seconds.">
      <MissingShards of={gathered} />
      <Card title="Job types" aside={<Prioritize />}>
        <Loaded reading={pulse}>
          {({ cluster: { queues } }) =>
            queues ? (
              <Table rows={queues} id={(queue) => queue.type} columns={columns} />
            ) : (
              <NoneFound of={gathered}>
                <Empty title="No job is waiting, and no worker is polling" />
              </NoneFound>
            )
          }
        </Loaded>
      </Card>
      {readsLimits && <Limits />}
      <TenantQuota />
    </Page>
  );
}
