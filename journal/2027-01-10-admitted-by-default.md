# What the manual admitted under default settings

## The problem

A reading of the manual of `a46fcb10` found eleven kinds of loss, doubling or leak that the known issues did not list, because
other pages described them as behaviour. They were read, and not run. This entry gives a verdict on each.

| kind | what was admitted | verdict |
|---|---|---|
| loss | A wait that opens late gets only the last hour's signals, and a message is kept only for the dedup window past its expiry. After a longer outage or suspension the miss is silent. | Mended: a suspension makes no wait late, and [the journal says so](bugs/2027-01-10-late-timer-expires-message.md) after such an outage. |
| loss | Once messages and signals overflow an instance's variables by 4 MiB, further ones are kept only in the journal. Their incidents say so. | Left. It is not silent, nothing is deleted, and without the limit one instance could take all of a node's memory. |
| loss | The feed drops events after 7 days, even those of active instances. | Mended: it keeps events for as long as their journals. |
| loss | Damage inside a backup's file is noticed only when somebody runs `verify`. | Open. It needs a verification in the background. |
| loss | The default `--state-dir` is in the home folder, so it may be rolled back with the data. | [Left](#what-is-left). |
| doubling | The dedup window keeps running over a restore, so resent writes can double. | [Mended](#request-ids-over-an-outage), also for outages. |
| doubling | After a restore, overdue timers fire before clients can resend. | [Left](#what-is-left). |
| doubling | After a restore, keys of subscriptions and decision evaluations are used again. | [Mended](bugs/2027-01-10-restore-reuses-evaluation-keys.md). |
| wrong result | An empty list from the Java client widens a batch operation. | [Left](#what-is-left). |
| leak | Backups are not encrypted. | Open. |
| leak | Backups keep erased instances. | [Bounded](#erased-instances-in-backups) for the continuous backup. A full backup is the operator's to delete. |
| leak | A loopback node has no authentication. | [Left](#what-is-left). |
| leak | An unreadable token file or an unreachable issuer keeps revoked credentials valid. | [Mended](#sources-that-cannot-be-read). |
| leak | Certificates cannot be revoked. | [Mended](#certificates) between nodes. Clients do not check. |
| leak | Signing out does not end a token. | [Mended](#signing-out). |
| leak | Positions and cursors betray hidden keys, and tokens of the default tenant see all tenants' timer counts. | The counts are mended. The positions are left, for [this reason](2027-01-10-answers-that-do-not-mislead.md). |
| audit | Accepted losses are audited only in the log, whose lines may be dropped. | Mended: the catalog's change has the time and the actor. Who ended a wait of the catalog itself is still only in the log, since no catalog can take that order. |
| audit | So are erasures. | Mended: the feed's `INSTANCE_ERASED` is committed with the erasure, and has the actor. The catalog keeps its changes for good, and could not take one for each instance. |

## Request ids over an outage

We backed up 30 starts, restored them with the clocks 72 hours on, and sent them again with their ids. `a46fcb10` made 30 second
instances, and this build none. Its overdue sweeps had run before any client could.

A shard now takes a silence of over 30 s before a term as an outage, if a sweep has fallen due in it. The sweeps that were scheduled by then, and that can delete an id, wait for as long
as the silence lasted, up to one dedup window. That includes the deletion of journals, which hold ids.

| option | why not |
|---|---|
| Count the window in the shard's uptime | It is a second clock in every sweep row, and an idle shard logs nothing by which to count. |
| Pause only after a restore | An outage of a day has the same effect. |
| Pause for any long gap between entries | Every quiet minute would count, and so would each move of a sandbox's clock. |
| Take any silence before a term for an outage | We built this first. The simulation of a week killed a node of an idle cluster ten minutes before the retention ended, and the journals were still there after it. Asking for an overdue sweep did not cure that by itself, because a term logged nothing until its first sweep. A new leader now logs one entry at once. |
| Pause all sweeps, whenever they were scheduled | An outage would then delay the retention of all later instances. |

Three gaps remain. An id whose time ends just after an outage in which nothing fell due gets no more. If all processes are frozen and thawed without a new term, nothing is noticed. A shard that is up while its clients
cannot reach it has no outage either, so the window is still the limit for their repeats.

## Sources that cannot be read

A file of tokens now counts for 15 minutes after its last reading, and an issuer's keys for an hour. The age is that of the last success, so a read that hangs
counts too. Then the answer is 503 and not 401, because the token may be good, and stock clients retry that. One alert fires after three minutes.

Refusing at once would turn a short fault of a mount or of the provider into an outage of all workers. The issuer has longer because its tokens expire by
themselves, and only a withdrawn key is at stake. The price is that an issuer's outage of over an hour now stops clients whose tokens last longer.

## Certificates

`ca.crl` beside `ca.crt` has ordinary revocation lists, so an outside authority's list works. It is checked at each handshake, and for open links each second,
since those last for ever. Its signature is not checked: whoever can write it can write `ca.crt`, and the authorities that earlier releases made may not sign
lists. We did not put the list into `ca.crt`, which clients read too. The catalog could have spread it, but a node needs its links before it has a catalog.

## Signing out

| option | why not |
|---|---|
| Only revoke the refresh token at the provider | The access token is judged by its signature, and stays valid. We do this as well. |
| A change of the catalog for each sign-out | Changes are kept for good on every node. A thousand clerks would add a third of a million a year. |
| Ask a shard on each request | Every request of the console would depend on one more shard. |
| Rows of the catalog that expire, which nodes with a sign-in fetch every 2 s | Chosen. No request waits for it. |

The list has the hash of the claims, and not of the token, whose signature can be spelled in several ways. A node that has restarted accepts such a token
until the catalog has answered it. Refusing all of the provider's tokens meanwhile would stop workers whenever the catalog is down, and the token's own expiry bounds the harm.

## Erased instances in backups

A chain began anew only when it had grown to twice its store. So on a shard that changed little, the first file kept an erased instance for good,
whatever `backup-keep` said. Now all chains begin anew once one with changes is older than `backup-keep`, or than an hour. That costs one full upload a
week by default, and bounds the stay at about twice that time. Rewriting old points would have been exact, but they are never changed, as Object Lock demands.

## What is left

- **Overdue timers after a restore.** The cluster cannot know when its clients have resent what the backup lacks. Any fixed delay would break the 5 s
  for timers, and still be too short for a person's decision to resend. Each timer fires once, as after any outage. A restore that begins with all processes suspended
  would let the operator decide, and is not built.
- **The Java client's empty list.** We looked again for a safe refusal. The client sends the same bytes for an empty list and for none, so any rule
  refuses or serves both, and refusing would stop nearly every batch operation of a stock client. See [the bug](bugs/2027-01-02-java-batch-refused.md).
- **The default `--state-dir`.** No folder of a machine is known to lie outside its snapshots, so no other default is safer. The loss takes two nodes of a shard
  that are set back at once. The unit, the image and the chart give it a place of its own.
- **A loopback node.** It is the documented way to try the product, and only users of that machine reach it. Browsers are kept out by the check of host names.
  On a shared machine, give `--tokens`. That does not guard the peer port, which takes `--certs`.
