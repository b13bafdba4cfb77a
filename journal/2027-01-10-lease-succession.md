# How leases pass from one leader to the next

2027-01-10. Current.

## The problem

Leases are in the leader's memory, so that handing out a job costs no write. Three mechanisms kept them across changes. The former leader pushed one message
to the leader of the very next term, a sealed shard left its table to successors on its own node, and a reopened replica took over its own. Each had gaps.
A drain lost 72 to 142 of 300 leases, and a SIGTERM all beyond 32,768. A lost message, a second election, or a wait of over 0.5 s lost all of them.

## Options

Only the last was built. The others were rejected by reasoning, so they have no numbers.

| Option | Verdict |
|---|---|
| Log every lease | It adds a write to each job of the main path. |
| Log the table once, before a seal or a transfer of the lead | The leader would have to stop leasing and commit up to 20 MB first. A lead is often passed on because commits are slow, and a deposed leader can log nothing. |
| Push several messages, and also to the successors' nodes | The sender does not know who will lead, or when. Its replica may be deleted first, and it needs acknowledgements of its own. |
| **The node keeps the leases of an ended term, and each new leader asks for them** | Chosen. One protocol replaces the three, and Raft's code no longer knows of leases. |

## Details that matter

- **Terms are named by their first log entry,** because a successor's log continues its parent's. So one comparison orders the terms of both.
- **Old leases are dangerous too.** A leader that was cut off has leases that its successor has since ended, and those would hide jobs until they ran out.
  So a leader that begins to lease tells the shard's nodes, and the latest term that any of them names wins, even if its leases died with it.
- **A leader that is deposed before it has the leases leaves nothing,** so two elections in a row lose none.
- **The log may be ahead of the leases.** They name the last entry that they reflect, and only later results and renewals override them. Before, a renewal that a follower
  had seen long ago could replace a newer lease.

## Prices

A new leader cannot tell a frozen node from a slow one, and waits 1.5 s for either. A node whose process has ended costs no wait. A shorter wait would lose the leases of a leader
that has given up its lead because its machine stalls, which is the usual reason. An upgrade to another cluster version starts new processes, and so still ends all leases that are not stored.
