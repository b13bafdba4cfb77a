# Timers were late while callers took most of a node's CPU time

**How it showed.** Three nodes shared one core, and 9,000 callers repeated their refused starts within 0.2 s. Sampled timers were 5 to 15 s late, and one instance moved on after 22 s. Answers to starts took up to 10 s, and thousands were 504.
`2224b8c` had timers 12 s late under the same load. With 3,000 callers the timers were on time. Nothing was lost, and the nodes recovered when the load ended.
On `f3e1d67`, with the machine busy, the latest timer of one run was 17.4 s late. In three such runs, instances moved on after up to 8.0, 16.5 and 18.9 s.

Timers were also up to 12.2 s late beside faults when 26 nodes shared two saturated cores (M24 in [the list of promises](../runs/promises.md)). Each had `GOMAXPROCS=1`, where the default is at least 3, and one node took 70% of the requests and six loops of counts.
That node was starved: while timers were late, reads through it took 1.8 to 4 s at the median, against 0.3 to 0.9 s through the others, and its syncs took 198 ms where another node's took 10 ms on the same disk. It had a replica for 13 of the 14 late timers, and leaders lost their quorum when they depended on it.
But the logs do not show why the shard of the latest timer stood still for 11 s under that node's lead, and went on a second after it had another leader. So a second cause is not ruled out.
`0bc56e4` had timers 5.4 s late with the same flags. Elections, links, moves and the gateways have not changed since, but some steps do a little more work, so a small regression is not ruled out either.

**Cause.** Admission shares out the time of the apply loop. But a refusal has to be read and answered too, and Go gives each caller's goroutine the same turn as a loop. In a profile, serving HTTP took 60% of a node's CPU time, and applying entries 10%.

**First attempts.** Two small rules were tried, in one run each, and neither was kept. With each start yielding to the other goroutines first, timers were still 7.4 s late. With each refusal held for a second, they were 4.0 s late.
But that gives up prompt refusals, some answers still took 7 s, and it only slows callers that wait for their answer, so more of them would bring the bug back. A fix has to bound the CPU time of the gateways, before a request is read.

**On `d4082bc0`,** whose requests cost far less, the same load (`e2e/promisecheck -mixed 9000`, three nodes on one core of a busy machine) made the latest sampled timer 1.1, 1.6 and 4.4 s late, against 7.4 s on `55b86ba7` in one run.
A fourth run had timers 82 s late. It took 47 s longer than the others, on a machine that stalled for about a minute several times in that hour, but its logs were not kept. With 18,000 callers, timers were 16 s late. So the bound has only moved.

**Fix.** Refusals for overload are spaced out, and connections take turns while timers are late. [The journal](../2027-01-08-budgets-for-endless-work.md#callers-that-never-pause) has the measurements.

**Test.** `TestAStormOfTimersIsOnTimeBesideCallersThatNeverPause` in `e2e/callers_linux_test.go` has 9,500 real callers, and runs in `make soak` because it needs a core to itself. `internal/gateway/pacing_test.go` and
`internal/gateway/serve/turns_test.go` test the two rules. They replace a test in the simulation, which has no gateways. That test slowed its nodes down by decree, so no bound on callers could have made it pass.

**Cost.** In a flood, a refusal takes up to 2 s. While timers are late, any request can wait for as long if thousands of connections are busy.
