# A killed leader stalls its shards for over a second

**How it showed.** On three nodes of `55b86ba7` with 3,500 shipments a second, the longest stall was 1.1 to 1.2 s, after SIGKILL as after SIGSTOP. No request failed. The simulation shows 1.0 s on this build.

**Cause.** A follower campaigns after ten ticks of silence, and a closed connection does not shorten that.

**Fix.** Followers campaign at once when the leader's machine refuses a connection, and otherwise after 0.4 s, or longer on a busy host. The router looks for the next leader meanwhile. The figures are in [the entry on leadership](../2027-01-08-leadership.md).

**Test.** `TestALeadersFailureStallsItsShardsOnlyBriefly` in `internal/testing/sim/quick_failover_test.go`.

**Cost.** The first freeze of over 0.3 s on a calm machine now causes an election.
