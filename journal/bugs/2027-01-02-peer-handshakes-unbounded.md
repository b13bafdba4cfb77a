# Strangers on the peer port exhausted a node's memory and made its timers late

**How it showed.** A thousand callers without a valid certificate kept starting TLS handshakes on the peer port of a node with two cores and `--memory 256MiB`. With certificates of 250 KB, the node took up to 565 MB. With chains of 60 small certificates that each seemed to be the issuer, its timers were 12 s late by the journal, and starts got 504.

**Cause.** Only the number of handshakes was bounded. The TLS library buffers and parses 256 KiB of certificates for each, and checks up to a hundred signatures. All of them ran at once, so the node's loops had a thousandth of the processors.

**Fix.** An accepted connection may send 32 KiB until it has shown that it is a node. Its handshake computes only while it has a turn, and there are half as many turns as threads (`internal/transport/tcp/newcomer.go`). Under the same floods the node stayed below 150 MB, and its timers were under 0.1 s late.

**Test.** `TestAHandshakeIsNotReadBeyondItsAllowance` and `TestHandshakesTakeTurnsAtTheProcessors` in `internal/transport/tcp/tls_test.go` fail without the fix.

**Cost.** A node whose chain of certificates is over about 30 KiB cannot connect. A node gets through half as many handshakes a second. A flood of costly handshakes [can still delay new links](2027-01-02-flood-keeps-node-out.md). Links that exist are not affected.

**Review.** It found a way around the turns. A handshake gave its turn back to write, and took one again only when it read. A stranger who sent two greetings at once was asked for the second, which TLS had already read, and so had the costly key exchange and the signature done without a turn. A write now takes its turn again, and `TestASecondGreetingThatCameWithTheFirstNeedsATurnToo` fails without that.
A silent or slow stranger holds no turn while it waits. Twelve nodes with one thread each, restarted at once, were ready in 1.0 s, and in 1.1 s beside 100 silent and 100 slow strangers for each. A chain of 24 KiB connects. Two of the tests needed a first handshake to end within 2 s, and now repeat their frame as Raft would.
Another independent review saw the test of the second greeting fail without that mend, and [attacked real nodes](2027-01-02-flood-keeps-node-out.md). They found no fault.
