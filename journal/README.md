# Journal

One file for each decision: the problem, what was tried, and what failed.

| | |
|---|---|
| [how-others-shard](how-others-shard.md) | How production engines shard journals and timers |
| [design-and-libraries](design-and-libraries.md) | Why this design, these libraries, and loops instead of goroutines |
| [placement](placement.md) | Cells, machines and zones |
| [splits](splits.md), [rebalancing](rebalancing.md) | Splitting and moving shards that serve, and deciding which |
| [journal-format](journal-format.md) | An instance is its journal |
| [steps](steps.md) | What a shipment costs above the store: bookmarks, and less decoding |
| [feel](feel.md) | Keeping FEEL deterministic and bounded |
| [decisions](decisions.md) | Which version of a decision, on every replica alike |
| [write-back-store](write-back-store.md) | Rows wait in memory for a checkpoint |
| [growing-stores](growing-stores.md) | Look-ups that find nothing, fewer compactions, and an even pace |
| [raft-log](raft-log.md) | One log for all of a node's groups |
| [followers](followers.md) | Followers write their leader's rows instead of running its commands |
| [mail](mail.md), [late-mail](late-mail.md) | Between shards, without channels |
| [signal-detour](signal-detour.md) | A signal whose own shard is down, and waits that a message opens |
| [scopes](scopes.md) | Subprocesses, 10,000 items in one instance, and a journal with two models |
| [calls](calls.md) | Child instances and timer starts across shards |
| [views](views.md) | An index that only says where to look, and a feed without rows |
| [shard-time](shard-time.md) | Time that one wrong clock cannot move |
| [lost-disks](lost-disks.md) | A replica that has forgotten |
| [admission](admission.md) | Refusing starts |
| [slow-requests](slow-requests.md) | Where the slow requests came from |
| [turns](turns.md) | What a wake-up and a packet cost, and how to need fewer |
| [mesh](mesh.md) | Direct links, a grid and a de Bruijn graph |
| [storms](storms.md) | Rounds sized by the clock, followers that give way, rationed jobs, and memory touched beforehand |
| [security](security.md) | Doors that are closed by default, and what TLS costs |
| [backup](backup.md) | A backup whose shards fit together |
| [client-stream](client-stream.md) | Batching between clients and nodes |
| [stock-clients](stock-clients.md) | Serving clients that we cannot change, and job streams that take too much |
| [metrics](metrics.md) | Metrics and traces that cost next to nothing |
| [console](console.md) | Rates and the past of an instance, without a database |
| [load-generator](load-generator.md) | Checking millions of shipments without remembering them |
| [verify](verify.md), [simulation](simulation.md) | Judging the promises |
