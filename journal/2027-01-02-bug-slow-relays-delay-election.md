# Among many slow and dead relays, a change of leader makes a timer late

**How it showed.** In seed 1008401503 of `TestSeedsWithSlowRelays`, on 14 nodes with no direct links beyond the overlay, a timer fired 5.4 s late. Its shard's leader had become 1.2 s slow each way,
and a second replica was 150 ms slow. The leader stepped down after 2.4 s, and the next was elected 2.8 s after that. Five other nodes were slow or dead at some time in those seconds.

**Cause.** It has not been established. The frames between the two other replicas probably had a slow or dead relay on each of their paths.

**Still open.** No fix has been tried. It is not known whether earlier builds had this too, because a seed gives another run on each.

**Test.** `TestAnElectionAmongManySlowAndDeadRelaysMakesNoTimerLate` in `internal/testing/sim/slow_links_test.go` replays that seed, and is expected to fail.

**Cost.** None.

**Review.** None yet.
