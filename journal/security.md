# Doors that are closed by default

Date: 2027-01-01
Status: current

**The problem.** Three doors (REST, the batching stream, the Zeebe gateway) gain routes all the time. A check that
each route must remember is one that some route will forget. And asking a service about each token would make that
service see every request.

**Where roles are declared.** A list of routes kept beside the server would go stale unnoticed, so there is none.

- An HTTP route is added through a function that takes a role, and the server lists what it has.
- A gRPC call is looked up in a table. What is missing has a role that nobody holds.
- A kind of request has a role too, checked where all doors meet. The stream needs that, since it carries every kind,
  and for the other doors it is a second lock.

The test takes all three lists from a running node. The third caught seven new kinds of request on its first run.

**When a caller is refused.** gRPC's interceptors run after a unary request has been read and unpacked, so a stranger could
make a node unpack 16 MiB for each call. A tap handle runs on the headers alone. It also owns the stream's context, which is how a
stream is ended when its token lapses or its client stops reading.

**Tokens** are judged by each node alone: API tokens by a file of hashes, OIDC tokens by the issuer's keys (`go-oidc`).
Keeping API tokens in the catalog would spare copying the file, but a token could then not be revoked while the catalog is down,
and the first one would need a way in of its own.

**The console** has no login page. A 401 offers Basic, so the browser asks for the token and sends it from then on. Browsers
also send it for other sites' forms, so writes from another origin are refused.

## What TLS costs

`millrace bench shipments --rate R --duration 20s --residents 1000`, with and without `--secure`, which turns on TLS for clients,
mutual TLS between nodes, and tokens. Three nodes on a core each; five runs of each, in turn.

| door, shipments a second | server CPU for each shipment, plain | secure | medians |
|---|---|---|---|
| stream, 3,000 | 640 µs (621 to 686) | 660 µs (614 to 719) | +3% |
| REST, 1,000 | 1,888 µs (1,833 to 2,067) | 1,977 µs (1,898 to 2,144) | +5% |

The machine was shared with other work and the ranges overlap, so this says "a few percent" and no more. The tails were
too noisy to compare, and the score was not searched for. Connections stayed open, so handshakes are not in it.
