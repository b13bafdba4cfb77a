# Stopping the instances that fill a disk, and getting their space back

Date: 2027-01-01
Status: current

## The problem

One instance that copied a variable of 100 KB in a loop filled three disks of 1,000 MB in 70 s. The reserve stopped only starts, so checkpoints began to fail.
Cancelling the instance freed nothing, because its journal was kept for the retention, and starts stayed refused.

## Which instances are stopped

The alternatives here were weighed on paper.

| option | why not |
|---|---|
| Stop firing the timers that resume paused steps | It is invisible, and misses a loop through a timer or a job. |
| Stop every instance with a large journal | It stops old, quiet instances, which P7 says must go on. |
| Count each instance's bytes from the moment when the disk is nearly full | A thousand loops would each get their allowance out of the reserve. |
| **Keep a leaky bucket for each instance, all the time** | It costs one small row for each chunk of 4 KiB. Short journals have no chunks. |

The leader logs its disk's state as a command of its own. A flag on `Work` commands would not do, because a loop through jobs needs none of those.

The reserve now counts the rows that await a checkpoint. A node may hold several hundred MB of those, which is more than the reserve of a small disk.

## Getting the space back

Deleting every cancelled instance at once would break the retention. At first, one that was terminated with the disk's incident open was deleted at once.
That was [removed](2027-01-01-edges.md#a-cancellation-that-deleted-the-journal), and the operator now erases the instance after cancelling it.

Deleting rows is not enough. Pebble compacts in response to writes, and 1,000 tombstones are a few KB. The store therefore estimates, at each checkpoint, which ranges have become mostly
garbage, and asks for their compaction. It decides that by itself, because a follower that applies write sets sees only the deletions. Range tombstones would need no temporary space,
but would have to travel in write sets and be understood by the overlay.

## Measured

In the same run as above, the loop stopped with 102 MB free, and no checkpoint failed. Ten seconds after the journal was deleted 967 MB were free. Other timers were at most 0.3 s late.

## What is still open

- A follower whose disk is smaller than its leader's does not stop anything.
- The list of ranges to compact is lost in a restart. That garbage then waits for regular compactions.
