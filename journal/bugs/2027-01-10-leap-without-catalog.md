# A message expires early if the clocks jump while the catalog is out of reach

**Found by** an [independent check](../runs/2027-01-10-check-of-time.md) of one time for the cluster, in the simulation. On `a46fcb10`, a shard's time followed its own clocks.

**How it shows.** The catalog is down, and all clocks jump ahead by 20 minutes. A message with an hour to live is acknowledged, and expires in 40 minutes by those clocks if the catalog returns meanwhile.

**Cause.** The shard waits 8 s for the keeper, and then stamps with the cluster's time, which has not followed yet.

**Options.** Waiting for the keeper without a limit ends it, but lets an outage of the catalog stop a shard whose clocks have jumped. Adding the difference to the time to live keeps messages too long after every small step, unless that has a threshold.
Two times in each row would end it without either price, but touch every expiry in the shard. None of these was built.

**Fix.** The entry's stamp says that the time may still leap, and the shard then refuses to give a message a time to live, or to renew one. All else goes on after the 8 s.
The flag is in the stamp, and not in the leader's admission, because a command can be admitted before the jump and stamped after it. It costs a byte in each entry.

**A wrong guess.** We thought the stamp's flag enough. But restarted nodes cannot tell clocks that have long been wrong from a jump, and `TestASiteThatRestartsAloneKeepsToTheClustersTime` failed.
So the shard also keeps how far its clocks were known to be ahead. It forgets that after a gap in its log as long as the difference, in which the time may have followed them.

**Price.** After such a gap, a shard with wrong clocks whose nodes restart during an outage of the catalog refuses these messages too, until the catalog is back.

**A test that had to change.** `TestARebootedSiteWaitsForTheTimeAndGetsItFromAnyNode` read the shard's time off a message with an hour to live, just after such a jump. Its clocks happened to be wrong, but its shard
sees the same as one whose clocks are right and which has woken first. It now reads the time off a message without a time to live, within the same second, and requires the refusal too.

**Test.** `TestNoMessageGetsATimeToLiveWhileALeapOfTheClocksAwaitsTheCatalog` in `internal/testing/sim/one_time_steps_test.go`.

## A second fault

A review found that the refusal of a renewal was passed on as final, although the same call's earlier attempt may have stored the message. The commit
"Tell no call that has stored a message that it was refused for a leap of the clocks" has the fix and its test.
