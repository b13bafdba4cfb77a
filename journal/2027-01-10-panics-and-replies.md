# What may stop a replica, and what a caller can mistake

Date: 2027-01-10. Status: stands. Containing a panic that one instance causes is still to be built.

**The problem.** Plain use halted whole clusters in three ways, and a refusal ended a node in a fourth. Each had its own cause
([the cache's weight](bugs/2027-01-10-cache-weight-halts-shard.md), [a collection](bugs/2027-01-10-collection-halts-shard.md),
[a publication](bugs/2027-01-10-publication-halts-shard.md), [a refusal](bugs/2027-01-10-crash-before-switch.md)), but each was also one of a kind.

## Panics

We read all explicit panics of a node outside the parsers, about 115, and asked of each what going on would do.

| kind | judgement |
|---|---|
| A count or an estimate that only paces, bounds or describes: windows, waiting callers, loads, costs, votes on digests, a signal's shards, a reply barrier's parts, local bytes | It calls `bookkeeping.Broken`, is corrected, and the node goes on. Tests still panic there. |
| The order of the log, terms, checkpoints, moves and disk recovery | It stays. Going on could lose an acknowledged write. |
| A row, a page or a journal that cannot be read, an event that does not fit, a timer that would fire early | It stays, since going on would store a wrong history. These are what a quarantine has to contain. |
| 512 MiB written by one entry, and the arena's last chunk | They stay. They end an endless loop, which would otherwise take all three nodes' memory instead of one shard. |
| Misuse at start-up, such as a reserved table | It stays. No input reaches it. |

Previews and dry runs swallowed their panics without a line in the log. They now report them.

We considered recovering from any panic on the lanes and the control loop. A task that stops halfway leaves Raft's state or an open attempt half changed, and a restart is safer than that.

## Replies

The router had one callback, whose reply could be nil or have any status. Nineteen callers sorted that out with getters that turn "missing" into zero.
It now calls `OnAnswer` with a reply of DONE, or `OnFailure` with a type that has no answer in it. Reading the callers found no second crash.
The dispatcher and the status of a backup still treat a failure as an empty answer, on purpose, and say so in one place each.

## Rows

A typed handle for each of the hundred kinds of row would let the compiler check their values. We did not build that yet. The one family whose key a sender chooses now has one type,
and a test keeps two kinds from sharing a byte.

## Requests

`TestEveryFieldOfARequestIsCheckedClearedOrRefused` tries each field with the extremes of its type, in random requests. A field that passes must be listed with its reason.
It found the ids in a proposal of a migration, a hidden variable's name, a cursor's first position, a message's processes, starts and receivers, and a plan's `redacted`. None was shown to do harm.

## The program of version 4

A halted cluster has to replay its log before it can switch, so the three fixes are in `millrace-v4` (`29e189dc`). They change no entry that did not panic,
so it can run beside `7db3989f` during a rolling restart. The recorded log of version 4 gives the same rows under it.
