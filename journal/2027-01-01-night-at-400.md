# The peak night on 400 nodes

Date: 2027-01-01
Status: current. The night runs at full size with no wrong answer, and **still misses the 5 s for timers and signals.**

## What was run

Three nights ran on 50 machines with eight cores and eight nodes each, with the [full figures](runs/performance.md#the-peak-night). They were rehearsed once on 48 one-core machines, which kept every limit.
That rehearsal had the same share of the storm for each node, but only 15,000 residents on each, and they were all in the page cache.

A restart does not keep a node cold, because its scrub reads the store back. So the page caches were dropped a second time, 8 s before the timers were due.

## What broke at this size that had not broken at 48

1. **The old mesh collapsed** before 80,000 instances were loaded. [The overlay](2027-01-01-overlay.md) mended that. With it, 82.5 million instances were loaded in about two minutes.
2. **Cold reads came one at a time.** Each timer waited for its own disk access on the apply loop. The first night's latest timer was 7.0 s late.
3. **Two of each machine's eight cores also handle all its interrupts.** Almost every timer that was over 5 s late in the first night was on a node that was pinned to one of those two.
   The late shards were not those that had lost their leader.
4. **Slow nodes lent their leads in the middle of the storm,** to followers with cold caches. About twenty did so in the second night.
5. **The benchmark had 400 ports instead of 200** when its residents were loaded by an earlier run. The first wait for a port on a shard takes a round trip to the port's shard. With 400 shards,
   over 1% of the job results were such a first wait, and their p99 was 25 ms above that of other requests. It is a real cost of rare signal names, but is not the main job.

## What was tried

| night | changed since the one before | latest timer | last delivery | p99 over the whole night |
|---|---|---|---|---|
| 1, `47e4311` | | 7.0 s | 5.5 s | 685 ms |
| 2, `ed34e23` | Leaders read ahead. The scheduler's window fell from 50 to 30 ms, and the heap warmer was removed. The benchmark had 200 ports again. | 12.0 s | 11.6 s | 219 ms |
| 3, `bc5e641` | Slow commits widen the window for due work, no lead is lent in a burst, and nodes are not pinned. | 10.4 s | 8.2 s | 253 ms |

**The later nights were better for shipments and worse for timers, and each changed several things at once.** That was a mistake made to save machine time, and it leaves the causes unseparated.
In the third night whole machines were late instead of their last two nodes.

We then watched four such machines through a storm, second by second. For three seconds each had no idle core, and read 80,000 blocks and 2.3 GB from its disk. That showed two more things.

- **The second drop of the page cache undid the reading ahead.** Rows are read 10 s before their timer, the drop came 2 s later, and Pebble's own cache does not keep blocks that were read once. So nights 2 and 3 paid for reading ahead and got nothing from it.
- **Followers read as many cold rows as leaders,** because a write set extends rows that they must have. Leaders now tell their followers what to read.

With that change, and the drop 15 s before the storm, one machine read 2.1 GB in advance, and still 1.1 GB during the storm. Only 576 of its timers were over 2.5 s late.
But the whole night on those four machines did not improve: the closure took 5.3 s against 5.4 s, and a client saw a timer 5.1 s late against 4.7 s. That night loses a quarter of its nodes, so it is harder than the real one. **It has not been run on 400 nodes.**

## What to try next

1. Run the night again as it is, pinned, with the drop before the reading ahead.
2. Find what the remaining 1.1 GB are. A signal gives no notice, so its subscribers are read at once. Each also closes a message wait, whose mailbox is cold on another shard and is not read ahead.
3. A read of one row fetched about 28 KB from the disk, and the kernel took 40% of the storm's time. Pebble had taken timers that fire in key order for a scan, and fetched the whole store.
   That is mended since `6928f5d`, but has not been run on 400 nodes.
4. Give due work more of the window as it nears its 5 s, and measure the heap warmer again. A node's memory grows by about 450 MB in the night, and these machines are slow to provide it.

On 48 separate one-core machines, the whole night made timers 87 s late. **The harm began 10 s before they were due,** which is when reading ahead begins. Each store was then larger than its machine's memory.
Reading ahead is not paced or charged to any flow, so it is the first suspect, but no profile was taken. On one machine, the same share of the night had made timers 13 and 32 s late.
