# One `millrace recover` was not enough beside a slow node

**Found by** a run of `verify` with seed 96014 on an overloaded machine, in which a shard stayed down. Its record was not kept, so it is not proved that this was its cause.

**How it showed.** Two wiped nodes had been started, and had had no processor time to rejoin. The command took them for dead, refused, and advised `--gone`. Their replicas then waited for an operator who had already acted.

**Cause.** The command went by a single survey, which calls a node unreachable if it has not joined or misses 600 ms. A replica that was still opening its store counted as one that does not wait.

**Fix.** The command first waits, for up to `--timeout`, until every node that takes connections has reported and has opened its replicas (`cmd/millrace/recover_survey.go`). So it also no longer gives up a node that is about to answer.

**A wrong turn.** `2b865eb2` had `verify` repeat the command instead, which hid the fault. The harness is again as it was at 41c8fb7b.

**Test.** `TestOneRecoverIsEnoughForNodesThatAreSlowToStart` in `e2e` fails without the fix. The disks' episodes held with that seed on three nodes and on five.
On five nodes that shared one core with three busy loops, one command was enough in both episodes of `disks-gone`. That run broke only `answer-within-7s`.

**Cost.** Beside a node that hangs or is cut off from its peers, the command takes `--timeout` longer, unless `--gone` names that node.
