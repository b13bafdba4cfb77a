# Strangers' connections took memory that no budget bounded

**How it showed.** 9,500 gRPC connections without a token took a node with `--memory 256MiB` to 505 MB.

**Cause.** Each connection has buffers and goroutines. Only `--max-connections` bounded them, and it did not follow `--memory`. A stranger could also make one connection
far larger than usual: with a long TLS handshake message, with long frames of settings that it left unanswered, or with long headers, whose buffer gRPC keeps.

**Fix.** Each port serves only as many connections without a valid token as fit into 3/32 of the budget at their largest. Further ones wait as bare sockets, and are
refused after 5 s. The newest of those that have sent something, or else of the silent ones, takes the place of a stranger that has had a second. A connection that has shown a token is never closed for that.
TLS may read 8 KiB for a handshake and one record for each read, a frame has at most 32 settings, and long headers stay charged.

**Test.** `TestStrangersConnectionsAreBoundedByTheBudget` in `internal/node/memory_test.go`, the tests in `internal/gateway/serve/listener_test.go`, and
`TestAStrangerPaysForItsLongHeadersUntilItLeaves` and `TestAConnectionWithHundredsOfSettingsIsClosed` in `accounting_test.go` fail without the fix. 5,400 connections, which took a node with 256 MiB
to 308 MB, or to 742 MB with long TLS greetings, now take it to under 50 MB.

**Cost.** While strangers fill a port, a new client waits about a second, and is refused if they arrive faster than they are displaced or if its own handshake
takes longer. Connections with a token are still [outside the budget](2027-01-02-known-connections.md).

**Review.** The first form of this fix counted all connections, left the others in the kernel's backlog and gave strangers 10 s. Honest clients then hung under a flood, which broke
`answer-within-7s` in `millrace verify`, and 4,000 strangers kept a caller with a token out for 50 s. An independent review read the form above and ran those cases again on real nodes.
`verify` held. Beside 4,000 or 9,000 strangers that kept reconnecting to a node with 2 GiB, over HTTP and gRPC, with and without TLS, half of the new callers with a token were served within 0.5 s,
and up to 5 in 60 were refused after 5 s. The node held 6,000 HTTP and 4,000 gRPC connections of such callers.
A further check had 12,000 silent strangers connect again as soon as they were closed. They turned over the waiting connections within 0.3 s, and 54 of 121 new connections with a token were refused. The
listener now looks for input on the sockets that wait, without reading it, and serves and keeps those that have some first (`peek_unix_test.go`). None of 123 was refused then. That costs ten system calls a second for each silent
socket that waits. [Strangers who send something](2027-01-02-strangers-crowd-out-callers.md) remain.
Another independent review attacked that with 12,000 strangers on a real node, over HTTP and gRPC, with and without TLS. Beside silent ones, all 240 new callers with a token were served, the slowest in 1.0 s. When a third of the strangers sent a byte
and a third reset their connections, up to 6 in 60 failed, the slowest after 5 s, which is the open bug. The node had as many descriptors after each flood as before, and never took more than 222 MB. The race detector found nothing in the package's tests,
the two new tests fail if no input is seen, and the code builds for Windows and macOS, where it was not run. The floods also showed that [failed handshakes filled the log](2027-01-02-handshakes-fill-log.md).
