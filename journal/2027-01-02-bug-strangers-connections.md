# Strangers' connections took memory that no budget bounded

**How it showed.** 9,500 gRPC connections without a token took a node with `--memory 256MiB` to 505 MB.

**Cause.** Each connection has buffers and goroutines. Only `--max-connections` bounded them, and it did not follow `--memory`. A stranger could also make one connection
far larger than usual: with a long TLS handshake message, with long frames of settings that it left unanswered, or with long headers, whose buffer gRPC keeps.

**Fix.** Each port accepts only as many connections as fit into 3/32 of the budget at their largest. Further ones wait in the kernel. So that strangers cannot keep
those places, the oldest connection that has shown no valid token within 10 s is closed when a client waits. One that has shown a token never is.
TLS may read 8 KiB for a handshake and one record for each read, a frame has at most 32 settings, and long headers stay charged.

**Test.** `TestStrangersConnectionsAreBoundedByTheBudget` in `internal/node/memory_test.go`, the three tests in `internal/gateway/serve/listener_test.go`, and
`TestAStrangerPaysForItsLongHeadersUntilItLeaves` and `TestAConnectionWithHundredsOfSettingsIsClosed` in `accounting_test.go` fail without the fix. 5,400 connections, which took a node with 256 MiB
to 308 MB, or to 742 MB with long TLS greetings, now take it to under 50 MB.

**Cost.** For each 2 GiB, a node holds about 4,900 HTTP and 1,750 gRPC connections, or 1,400 and 950 with TLS, where it held 10,000. While strangers fill a port,
a new client waits about 10 s for each portful of them that is ahead of it. A client that connects early and stays silent may then have to connect again.
