# A flood of handshakes on the peer ports kept a restarted node out

**How it showed.** 500 strangers for each of three nodes kept replaying a TLS greeting with a P-521 key. A node that was restarted was not ready after 14 s, when the test ended.

**Cause.** Its handshakes waited in the same queue as the strangers', and their 2 s ran out there.

**Fix.** A node remembers the hosts with which it has had a link. Their handshakes have places and turns of their own (`internal/transport/tcp/inbound.go`). Under the same flood from another host, the node was ready in 2.6 s.

**Still open.** It does not help a node at a host that the others do not know, or against strangers at a node's host. That is part of [strangers-crowd-out-callers](2027-01-02-strangers-crowd-out-callers.md).

**Test.** `TestANodeThatRestartsAtAKnownHostGetsPastStrangers` in `internal/transport/tcp/tls_test.go` fails without the fix.

**Cost.** Strangers who are both at a node's host and elsewhere can hold twice as many handshakes, and as many turns as there are threads.

**Review.** An independent review read the fix and its tests, and found no fault.
A third attacked three real nodes with TLS, each with up to 1,500 strangers who replayed a greeting, sent it byte by byte, reset their connections or stayed silent. Every start was acknowledged within 0.2 s, and the goroutines returned to their number after each flood.
A node that was killed under a flood from another host was ready in 0.4 to 2.8 s. Greetings from its own host kept it out until they stopped, which is the case that is still open.
The tests fail without each part of the fix, and pass with the race detector. The two changed tests in `network_test.go` are as strict as before. No test showed that a link gives up its place, which `TestALinkKeepsNeitherAPlaceNorATurnInARoom` now does.
