# A killed leader stalls its shards for over a second

**How it showed.** On three nodes of `55b86ba7` with 3,500 shipments a second, the longest stall was 1.1 to 1.2 s, after SIGKILL as after SIGSTOP. No request failed. The simulation shows 1.0 s on this build.

**Cause.** A follower campaigns after ten ticks of silence, and a closed connection does not shorten that.

**Still open.** The goal is 300 ms for a killed leader and 700 ms for a paused one. With four ticks, and suspicion after 400 ms, the stall was 0.5 to 0.6 s, but the return of the node then stalled requests for up to 1.6 s and got some refused. Campaigning at once after a reset and a refused dial has not been tried.

**Test.** `TestAKilledLeaderStallsItsShardOnlyBriefly` in `internal/testing/sim/known_delays_test.go` is expected to fail.

**Cost.** None.
