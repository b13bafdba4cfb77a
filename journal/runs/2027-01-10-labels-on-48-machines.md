# Labels, steering and a slow machine, on 12 and 48 machines

Date: 2027-01-10

## The questions

On one machine, labels, local jobs and packed write sets have cut the bytes that 24 nodes send. But loopback has no delay, a packet there costs a third of one between machines, and 48 nodes do not get two cores each.

1. Do they raise the goodput of 48 machines, as a share of that of 12, and shorten a publication?
2. Is the second copy of urgent calls worth its bytes? It guards against slow relays, which one machine does not have.
3. With one machine of 48 at a third of its speed and three times the score offered, does goodput stay above 80% of the capacity, with no timer 5 s late, and is all normal 10 s later?

Twenty nodes or fewer have no relays, and the earlier figures are for 12 and 48. So those are the smallest clusters that answer.

## Method

Twelve and 48 servers of two cores ran at the same time, with two and eight generators of four cores. The least round trip was 2 ms. Three builds took turns on new data, three times each:

- `a46fcb10`, with `--no-steering`, as its client was;
- the commit "Ask what labels and steering gain on separate machines", which sends the legs of a request to two shards on **two paths**;
- the same with **one path**: `Request.Urgent` ignored, and shortcuts sent like other replies.

Each turn loaded 30,000 residents for each node, and ran `bench shipments` for 20 s at 1,000 a second for each node, and then at 4,500. **None of this is a score,** and the highest goodput is not the capacity, which allows only 0.1% to be refused.
No control program ran. No run had a wrong answer. It all took 89 core-hours.

## Results

| For each node | Nodes | `a46fcb10` | Two paths | One path |
|---|---|---|---|---|
| Goodput at 4,500 offered | 12 | 3,815, 3,933, 3,928 | 4,123, 4,032, 4,132 | 3,912, 4,184, 4,219 |
| | 48 | 3,036, 3,050, 3,030 | 3,357, 3,243, 3,140 | 3,505, 3,511, 3,427 |
| The mean on 48, as a share of that on 12 | | 78% | 79% | 85% |
| A publication's median at 1,000, ms | 12 | 35, 38, 36 | 36, 36, 37 | 37, 36, 36 |
| | 48 | 44, 43, 44 | 43, 42, 42 | 43, 43, 44 |
| The worst p99 at 1,000, ms | 12 | 116, 57, 60 | 58, 55, 56 | 56, 54, 54 |
| | 48 | 73, 95, 67 | 96, 71, 73 | 67, 68, 69 |
| KB of frames for a shipment, at 1,000 | 12 | 17, 17, 17 | 13, 13 | 13, 13, 13 |
| | 48 | 29, 26, 29 | 16, 16, 16 | 14, 14, 14 |
| The same at 4,500 | 48 | 18, 18, 18 | 16, 16, 16 | 14, 14, 14 |

Twelve nodes have no relays, so the two new builds are the same there, and their difference shows the noise. One figure for bytes was not kept.
The first turn with two paths also ran 15 s without steering: the worst p99 was 416 ms on 12 and 94 on 48. In that turn's overload, a generator of the 48 was short of CPU time.

1. **Goodput rose by 5% on 12 and 7% on 48, so the share hardly moved.** The goal for capacity is 92%. Latency did not change either. We had expected more of the labels: near the limit the release already sends only 18 KB, against 29 at a light load.
   The medians were 36 and 43 ms in all builds, and the earlier study had 46 and 63, so these hosts were quieter than its.
2. **On 48 the second path is not worth its bytes.** Without it, goodput is 7% higher in all three turns, and the tail is no longer. It is still in the code, because on 400 machines one copy of every frame had raised the p99 from 322 to 409 ms,
   and because the mesh learns of slow relays from the races of the two copies. The run on 400 must try both.
3. **The slow machine did no harm.** With one path, four busy loops shared the two cores of one of the 48, and `bench overload` offered 4,500 for each node for 40 s. Goodput was 3,275, or 96% of the same cluster's just before.
   The latest timer was 1.3 s late, and all was normal after 4 s. That is one run. The score was not searched for, so 4,500 is three times a score of 1,500 by assumption.

**Two turns were void.** The script restarted all nodes at about the same time, and once some new ones met a node of the previous cluster and joined that. Neither that turn nor the next got ready. Both were repeated after stopping all nodes first.
