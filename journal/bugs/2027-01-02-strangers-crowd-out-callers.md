# Strangers who keep connecting get new connections with a token refused

**How it showed.** This is what remains of [strangers-connections](2027-01-02-strangers-connections.md). 12,000 callers without a token each sent one byte, and connected again as soon as they were closed.
With default flags, 64 of 97 new connections with a token failed within 1.2 s. With 1,000 places and 4,000 silent strangers, 3 of 99 did. Open connections went on, and timers were on time.

**Cause.** A token can be checked only on a connection that has a place, and only so many may wait for one. Until then a caller differs from a stranger at most in having sent something.
With 1,000 places, the waiting connections turned over in about 50 ms, so a caller had no longer than that to send its first byte. On Windows the listener does not see input at all.

**Still open.** Serving connections with input first mended the case of silent strangers. Looking for a token in that input would not help, since a stranger can send a false one, and TLS hides it.
Leaving all in the kernel's backlog was tried before, and kept callers out for 50 s with no answer. A share for each address has not been tried. It would not help behind a load balancer.

The peer port has the same weakness. Costly handshakes there take all the turns of [their room](2027-01-02-flood-keeps-node-out.md), and a node in that room gets no link while they last.
That is a node at a host that the others do not know, as after a restart of all, or any node if the strangers share a known host. Only a finished handshake tells a node from a stranger.

**Test.** `TestStrangersWhoSendAByteDoNotCrowdOutAClient` in `internal/gateway/serve/peek_unix_test.go` is expected to fail, and so is `TestANodeAtANewHostGetsPastStrangers` in `internal/transport/tcp/tls_test.go`.

**Cost.** None.

## 2027-01-09: a share for each address

**Fix.** On all three ports, connections that have not authenticated are sorted into 256 lanes by address. The lanes take turns, and the fullest loses a connection first.
On the clients' ports, only a whole greeting now counts as input, so a single byte gains a stranger nothing.

**Test.** `TestStrangersWhoSendAByteDoNotCrowdOutAClient` now passes. `TestStrangersElsewhereDoNotCrowdOutAClient` and `TestAFloodFromOneAddressNeitherEvictsNorDelaysAnother` are new.

**Still open.** Strangers who share the caller's address, or have hundreds of addresses, and who send whole greetings. Nothing tells them from a caller before a token or a certificate is checked.
`TestStrangersAtItsOwnAddressDoNotCrowdOutAClient` and `TestANodeAtANewHostGetsPastStrangers`, whose strangers are at the node's address, are expected to fail.

**Cost.** None.

## Why the rest stays open

Under TLS a stranger at a caller's address sends the same greeting as the caller. Whatever order the node serves them in, it must pay for a handshake to tell them apart, so enough
strangers fill any bounded room. Looking for a token in the waiting input would pass the first of the two tests, but only in plain text, which a public node does not use. It was not built.

**No fix exists on the clients' ports.** A new stock client shows no secret before its handshake has ended, so a stranger who runs the same program at the same address looks the same until then. A node with bounded memory and time (P7, P10) can finish
only some number H of handshakes within a client's time limit. Among N such strangers, every rule therefore serves the client with a probability of at most H/(N+1), and the strangers choose N. With many addresses the same holds, since the node does not know
the address of a new client. A fix needs a secret in the first bytes, which stock clients cannot send.

**That proof covers only a part of the peer port.** A new or wiped node shares no secret with the others, and it takes a costly check to tell its signature from a false one, so the same bound holds. But a member that restarts with its data could put
a cheap proof of a secret of the cluster into its greeting. That needs such a secret, with its distribution and renewal, and has not been tried.
