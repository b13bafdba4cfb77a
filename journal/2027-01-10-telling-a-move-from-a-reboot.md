# Telling a move from a reboot

## The problem

[Two moves at once](bugs/2027-01-10-two-moves-onto-copies.md) lost writes. The former disks hold the same whether or not the copies ever ran, and they must go on after a mere restart.
So only the copies can be made to wait, and they must know that they are copies. All they have to go by is that `--state-dir` has stayed behind.

## Options

Only the chosen ones were built. The others failed on paper.

| How a log knows | Verdict |
|---|---|
| A group has no external commit record, as for an arbiter | A group's first entry is durable before its record is, and the log goes on if that folder cannot be written. A loss of power could then stop a sound shard. |
| A flag that the folder has had a `--state-dir`, which is now empty | It misses copies that go back to machines which have had those nodes before. |
| **An id in both places** | Chosen. The log names it only once it is durable in `--state-dir`, so no crash makes them differ. Data of earlier releases names none, and has not moved. |

| What follows | Verdict |
|---|---|
| The disk counts as lost, as an arbiter's does | After a blackout that kills one machine, its disk could not be put into another without `millrace recover`. Nor could a cluster of one move, or get a new container. |
| **It counts as rebooted, except towards another that has moved** | Chosen. The first of them to run has had its claim stored by disks that stay, or by witnesses, whose own moves are known. |

A replica for which the mark vouches has not moved, so nodes may all restart with another `--state-dir` if their machines do not reboot.

## A wrong guess

We expected the rule about testimony to be enough. But C can testify from its former machine, move, and then confirm B's claim from its copy. With only that rule, the search loses a write for
all three pairs of copies and empty disks. Groups with an arbiter already dropped such testimony, and now every replica does that may itself have left a disk behind.

## The price

Nothing tells a whole cluster that has moved for good from one whose originals will be started again, so it waits for `millrace recover`. The manual has always asked for one node at a time.
