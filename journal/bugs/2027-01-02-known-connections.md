# The connections of callers with a token take memory that the budget does not bound

**How it showed.** This is what remains of [strangers-connections](2027-01-02-strangers-connections.md). A gRPC connection takes 50 to 112 KiB, and a node with
`--memory 256MiB` holds 10,000 of them once each has made a call. On a node that needs no token, that is true of every caller.

**Cause.** Only `--max-connections` bounds them, and it does not follow `--memory`.

**Still open.** A bound on all connections was built, and was worse than the bug. It left a small node with 118 to 614 places on a port, so that long polls and idle connections of honest
clients kept out other clients and health probes. An operator with a small node and very many clients must lower `--max-connections`, beyond which connections are refused.

**Test.** `TestKnownCallersConnectionsAreBoundedByTheBudget` in `internal/node/memory_test.go` is expected to fail.

**Cost.** None.

## 2027-01-09: idle connections are closed

**Fix.** A port keeps as many known connections as fit the same share of the budget that strangers get. Beyond that it closes those that have been idle longest, after at least a second. Nobody is refused.

**Test.** `TestKnownCallersConnectionsAreBoundedByTheBudget` demanded a refusal, which was the design that had failed. It now demands that all are served, and that fewer than half stay open.

**Cost.** Beyond the share, clients reconnect. An HTTP request that crosses the closing of its connection fails without being read, as at any idle timeout.
Connections that are all in use, or were all opened within a second, are still bounded only by `--max-connections`.

## 2027-01-09: bursts wait for the closing

**Fix.** While a port has twice its share of connections that have not proved to be in steady use, new ones wait as bare sockets, for at most 2.5 s. So nobody is refused.
Closing each connection after its answer was rejected. Clients in steady use would only shake hands again, just when the node is busiest.

**Test.** `TestKnownCallersConnectionsAreBoundedByTheBudget` again demands that a tenth of the budget is never open at once, and still that all are served.

## 2027-01-09: the default limit follows the memory

**How it showed.** With a long poll on each gRPC connection, a node with `--memory 256MiB` took 197 MB at 2,000 connections, 275 MB at 6,000 and 416 MB at 8,000. Over HTTP, 8,000 took 182 MB.

**Fix.** Unless it is given, `--max-connections` is 5,000 for each GiB, up to 10,000. The smallest node so has 1,250 places on each port, where the bound that failed left it as few as 118.

**Test.** `TestConnectionsThatAreAllInUseAreBoundedByTheBudget`.

**Cost.** A node with under 2 GiB refuses connections sooner. The limit does not allow for TLS, which nearly doubles a connection's memory.
