# A whole cluster wrote directly to its slowest nodes

**How it showed.** 400 machines were offered 2,200 shipments a second each for 30 s. Timers of one cell were 26 s late by their journals, and 74 s as a client saw them. No answer was wrong.

**Cause.** That cell's machines lost a fifth of their time to their hosts, and echoed late. Every other node took the overlay for the cause, bypassed it, and asked for direct answers.
A node bounded its own bypasses, but not those that others made to it. The three sent twice the usual packets, and passed their leads back and forth.

**Fix.** A node that more than 32 peers ask for direct frames answers through the overlay, and tells them to begin no bypass (`transport/mesh/crowd.go`). In the same run on the same machines, the latest timer was then 2.1 s late.

**Test.** `TestANodeThatEchoesLateIsNotCrowdedByBypasses` in `internal/transport/mesh` fails without the fix. `TestANodeWhoseLinksAreAllSilentIsStillReachedByACrowd` covers the node that needs its crowd.

**Cost.** If both paths to a crowded node break, a sender bypasses them up to 2 s later than it did.
