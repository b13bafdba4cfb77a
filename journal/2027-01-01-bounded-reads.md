# Keeping searches and large reads from delaying writes

Date: 2027-01-01
Status: current

## The problem

Only a shard's apply loop may use its store, so every read runs on the loop that applies the log. Searches were done in steps, but a
step counted rows and not matching. Four searches with 32 `$like` patterns each, over 300 instances, made other timers more than 30 s late.
No other read was paced at all. Nor was evaluating a decision, and reads that waited for a shard counted against the node's room for starts.

## Options

| Option | Verdict |
|---|---|
| Copy an instance's rows on the apply loop, and replay and match them on another | Weighed on paper only. It is the only way to take the load of a huge instance off the loop. But an instance loads its models, and now its pages, from the store on demand, and the store's unwritten rows belong to the loop. It also bounds nothing on a node with one core. |
| Match patterns on another loop, after the apply loop has picked candidates | Weighed on paper only. It copies every value that is to be matched, and does nothing for the other reads. |
| Least attained service: new reads before long ones | Weighed on paper only. A stream of new costly reads would starve the rest. |
| Count all costs, cut reads into slices, and give them a fixed share through fair queues | Built. |

## The design

- `$like` is matched by the shift-and algorithm, so its cost is the length of the text times at most five words. It measured 11 ns a byte for a short
  pattern and 20 ns for the longest, on a busy machine.
- A filter charges a meter for each comparison. A step ends after 1 ms of counted cost, also between the items of one instance, or after 2 ms of real time.
  A filter that needs more than 40 ms for one object is refused.
- Package `platform/fair` gives a queue a quarter of its loop. A slice is charged its real or its counted time, whichever is more, and its reply's bytes.
  A leader has one queue for small reads and one for the rest. With only one, the pause after a large read would delay the small ones.
  A node has a third for decisions and reads of what is deployed.
- A shard does not know its clients, so flows are formed from what is asked: the kind of read, the form of a filter, or a hash of the key.

## Measurements

Three nodes shared four cores of a heavily loaded machine. They held 300 instances with 10 KB of variables, and 12 with 50,000 variables each. 48 clients
repeated one read for 7 s, while another process was started four times a second. Each figure is from one run of about 30 starts.

| Flood of | Before: starts that failed | Before: slowest start | After: starts that failed | After: slowest start |
|---|---|---|---|---|
| searches with 32 patterns | 28 of 31 | 2,493 ms | none | 32 ms |
| searches of variables with one pattern | 4 of 30 | 1,254 ms | none | 151 ms |
| reads of the large instances | 32 of 51 | 6,936 ms | none | 100 ms |
| reads of their journals | 2 of 29 | 600 ms | none | 63 ms |
| pages of the feed | 4 of 29 | 855 ms | none | 23 ms |

The worst timer was 12.3 s late before, with 13 changes of leader, and 0.3 s after, with none. The readers pay for this: 1,300 journals were read where
1,945 had been, and 150 pages of the feed where 625 had been.

## What went wrong

- At first all of a flow's reads took turns. In the flood of the feed they all timed out together, and their partial pages went out in one
  burst. Starts waited up to 788 ms and the node's memory doubled. Now four take turns and the rest wait.
- The look at an instance's size first ran outside the queues, where a flood of cold keys would have been unpaced disk reads. It is now a small read itself.
- One read of 50,000 variables took 168 ms, because they were sorted twice, with two map look-ups for each comparison. It now takes 29 ms, and 32 ms more if the instance is not cached.

## What is left

Loading or describing one instance, one page of a journal, and one count are not divided. Their cost is bounded and paid for by a pause, but the writes
wait meanwhile. By the figures above, an instance with several hundred thousand tiny variables would hold the loop for longer than 250 ms.
