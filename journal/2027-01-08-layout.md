# The engine's packages, two checkers, and a second cut of the manual

8 January 2027. Status: stands.

## The problem

A review compared the layout with those of etcd's Raft, Pebble and TigerBeetle. `engine` had 5,430 lines in 47 files,
and did four jobs through one type that every file could reach into. The rules by which a node judges its own past were
methods in five of those files, and only whole simulated clusters tested them. The binary imported nine packages from
`internal/testing`, two imports pointed upwards, and nothing built or ran the second checker.

## What was done

| Package | Lines | Job |
|---|---|---|
| `frontend` | 3,060 | Requests |
| `engine` | 1,380 | Wiring, and following the catalog: replicas, membership, losses and upgrades |
| `cluster/identity` | 580 | A node's past |
| `cluster/survey` | 340 | Describing the cluster |
| `cluster/restore` | 190 | Checking a backup, and founding a cluster from it |

The counts leave out tests. The split did not make the code shorter. A package has to state what it needs, and those
configurations cost more than the merging saved: the sum is about 120 lines above the old package, of which 60 are a
feature that came at the same time. Four walks over the shards that own some slots became `askOwners`, which saved about
40 lines. Three copies of the weighing of a local read, and four of the reading of a small file, became one each.

**A node's past.** `judge` takes the evidence and returns a verdict, and one table of 25 cases tests it. The first idea
was to judge once, at the start. That does not work, because the cache of the catalog catches up while the node runs,
and a disk that was cut short or outgrown then no longer is. So the verdict is computed whenever it is asked for. Two
things stay outside it. A recorded split brain must stop the node before anything is opened. Whether one *replica* may
trust its disk depends on its peers, and remains in `raft/recovery`.

**The imports.** The router needed `raft/replica` only for the name of a function type. The export imported
`gateway/rest` because it is a client of that API, so the import was right and its place was wrong. It is now a tool.

**Two checkers.** The review proposed merging the second checker into `verify`. We kept both, because two readings of
the promises that share no code do not share their mistakes. It is now in the module, at the bottom of the layers, so
it can import none of our code. Its short run in `make test` has 20 s of faults, and must catch 44 planted violations.
It is exempt from the rule of one effect on each line, since rewriting a checker for style risks more than it gains.

A stricter rule, that no package whose name ends in `test` may be in the binary, failed: the benchmarks build their
models with `bpmntest`. The rule covers `internal/testing` only.

## The manual

The aim was 35,000 words, from 50,000, and it was missed. What went was said twice, or already stood in the OpenAPI
document or a metric's help text. What only developers need moved beside the code: the kinds of test, the bounds on
floods of connections, the console's exact behaviour, and the steps for changing the rules. What is left in the largest
pages, on guarantees, models, searches and troubleshooting, is behaviour and limits that users depend on. To reach the
aim, the product would have to have fewer rules.
