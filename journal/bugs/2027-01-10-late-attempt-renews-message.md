# An attempt that the Go client had given up renewed its message

**Found by** [an independent check](../runs/2027-01-10-check-of-lanes-and-labels.md), on three real nodes that were paused in turn for 0.3 to 1 s.

**How it showed.** One call of `Publish` was acknowledged, with a time to live of 0 or 100 ms. An instance that was started after that had ended took the message, in 38 of 1,145 cases. It did in none of 1,146 without the pauses.

**Cause.** Since [steering](../2027-01-10-steering.md), the client repeats a silent node's call through another after 0.1 s. The first attempt arrives when the pause ends. To the shard it is a repeat, and a repeat renews a message that has expired.
The client of `a46fcb10` failed in none of 1,449 cases. The other stories of that check held, because a late copy of any other write only gets the first answer.

**First fix.** The client broke off no publication whose time to live was shorter than its timeout, so those waited 10 s for a paused node. An attempt that was held beyond both still renewed the message.
With pauses of 11 s, that befell 5 of 1,450 messages, and 87 of 1,447 on `a46fcb10`.

**Fix.** A renewal is a compare-and-set. A repeat that finds its message expired changes nothing, and is told the message's position in its mailbox. Its sender then sends it again with that position.
That renews the message if it is still there, and moves it. So a late attempt has either named no position, or one that the acknowledged attempt has used up. The first fix is gone.

The Go client, and so each connector, sends the second request itself (`caller_renews`). For any other client the node does, and only while that call is open.
The router's own repeats need nothing: none follows an answered one into the log, and one that is left when the node answers 504 falls under the rule.

| Option | Verdict |
|---|---|
| No attempt of a call renews the message, unless the caller gave the id | No. After an ordinary failover, a call would return a message that has already expired. |
| Attempts carry a number of their call and their place in it, and the message keeps the highest | No. Two calls with one id can overlap, so the message needs a list of calls without a bound, and even a repeat that renews nothing must write it. It does nothing for a caller that got 504. |
| An attempt carries the time of its sending | No. A client does not have the cluster's time, and a paused node would stamp it late. |
| A renewal names the position that it replaces | Built. It stores nothing new. A renewal costs a second request and a second commit; that time was not measured. |

**Measured.** Three real nodes were paused in turn for 0.3 to 1 s, for 22 s. Messages with a time to live of 0 or 100 ms were published once or twice, and an instance was started after their expiry.
It took the message in 0 of 1,408 cases, and in 35 of 1,411 when the same client left the second request to the node. A deliberate repeat then reached it in every case. That is one run each, and pauses of 11 s were not run again.

**Other clients.** A later independent check paused a node, gave up twelve REST publications there, and repeated them elsewhere. The node went on, and renewed all twelve.
Such a request has the same bytes as a deliberate repeat, but its caller has gone. So the node now asks, once it knows the position, whether the caller still waits (`api.CheckPresence`), and otherwise answers 504 and renews nothing.
A caller that is there at that moment can only repeat later, and its repeat uses the position up.

Over HTTP the node polls the socket for a hang-up. Over gRPC it sends a ping, whose answer follows any reset of the call. The call's context alone would not do, since the reset may be unread behind a pause's backlog.
Only a renewal pays for this, with one system call or one round trip. An HTTP client that shuts down its sending side before the answer gets no renewal.

**What remains.** The node cannot know of an HTTP caller that has gone on while its connection looks open: behind a proxy that keeps the request alive, if the closing packet is lost, or on a system other than Linux.

**Found on the way.**

- The first answer settles the router's doubt, although this very call may have stored the message. So if the second request is refused for now, the outcome is unknown. The client's side of that has a test, and the node's has none.
- By the code, the refusal of a renewal during a leap of the clocks had that fault already: a call whose first reply was lost could get 503 for a message that it had stored. It is now marked as the refusal of a repeat.
- A renewal that names the position goes ahead even if a loop has extended the message in between. Otherwise it would be acknowledged without using the position up.
  By the code, that leaves one case between two separate calls. The first ends in doubt with its renewal under way, and the second is acknowledged without one, for such a loop or with `NoRenewal`. The first can then still renew the message, once.

**Tests.** `client/late_attempts_test.go` holds back each kind of attempt. The checks of presence are tested in `internal/gateway/rpc/presence_test.go` and `internal/gateway/serve/hangup_linux_test.go`. `TestARenewalThatComesTwiceRenewsOnce` and `TestARenewalThatCannotBeTimedSaysThatItRefusesARepeat` are in `internal/shard`.
The shard's test cluster now sends the second request as a node does, and no script's output has changed. `TestAFrozenNodeIsAvoidedUntilItThaws` uses a poll for the call that is not broken off.

`millrace verify --nodes 3 --duration 20s` held, with seed 402419504, before the mark for leaps was added. A run with `--schedule aimed` was cut off by our own time limit before its check, and so has no verdict.
