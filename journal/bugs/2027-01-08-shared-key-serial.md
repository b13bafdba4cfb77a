# Instances that share a correlation key are served one at a time

**How it showed.** On `55b86ba7`, beside 3,000 shipments a second, instances with one key took 69 messages a second, against 846 with a key each. An idle cluster reached about 280. In the simulation of this build, 200 messages take 1.5 s against 0.1 s.

**Cause.** A mailbox has one offer in flight for each process, so each instance costs a round trip of commits.

**Still open.** Offers to different instances could go out together where the model cannot come back to the wait. That has not been tried.

**Test.** `TestInstancesThatShareAKeyAreServedInParallel` in `internal/testing/sim/known_delays_test.go` is expected to fail.

**Cost.** None.
