# A check of disk recovery, arbiters and documents

2027-01-10, on d75d9f92, unchanged, as real processes. The tester wrote none of it.

## Finds

The first is mended, and the second [in part](../bugs/2027-01-10-floor-outlives-replica.md). The [journal of documents](../2027-01-10-documents.md#two-wrong-answers-that-a-check-found) has what became of the last two.

**An arbiter on its former machine lost writes.** A, B and C have the arbiter X. X moves to a spare machine. C is killed, B moves to a spare machine, and commits 20 starts with A. A then goes down, B and X return to their former machines,
and C starts. All 20 got 404, in two of two runs, and still did when A was back. Nothing was rebooted or copied, and every `--state-dir` was sound. If X never moves, the shards wait for A and keep all.
It is [mended](../bugs/2027-01-10-arbiter-on-former-machine.md).

**floor-outlives-replica stops shards.** With A and B down, C logs entries alone. B restarts, and takes those as its floor. C is killed within a second, and A starts. A, B and X then had no leader for 25 s in two runs, until B was restarted again.
Without an arbiter, B trusts its mark and they serve at once. The arbiter's entry had seen this in its model, but it was not listed. A random run also met such a wait with C wiped instead, which its true disk ended. We take that for the same cause, but did not trace it.

**copied-store-passes.** The manual allowed a move of the store, and did not say to stop the nodes. With one node on the copy, an acknowledged upload got 409 there, and through the others too after a rolling restart. Its bytes stay in the former store.
The manual now says to stop them.

**erasure-passes-lost-attachment.** The guarantees excused an erasure that is acknowledged before a document goes. That sentence is now a known issue. We showed it in a shard's test after an accepted loss, but not on real nodes.
After a restore it did not show: four backups were taken under 24 uploaders, and no document outlived any of 305 erasures that were sent as soon as the restored nodes were ready.

## What else was run

The random rounds are those of a script of our own. Each has five to nine kills, planned stops, reboots, wipes, older copies, and moves to a spare machine and back, with one or two bad disks.
Clients start instances and read them meanwhile, and read all at the end. If the cluster waits for 25 s, the true disks are put back.

| Run | Result |
|---|---|
| The script of [fence-hides-spare-machine](../bugs/2027-01-10-fence-hides-spare-machine.md) | The shards wait, and deny nothing. |
| Random rounds, with default flags | 12 rounds kept all 2,425 starts. One waited beside two wiped disks, and one is lost-disk-beside-reboot. |
| The same during a rolling upgrade from version 3 | 11 rounds kept all 2,070 starts. One waited beside two empty disks, and three are lost-disk-beside-reboot. |
| The same with `--arbiter only` | 14 rounds kept all 2,737 starts. One waited beside two wiped disks, and one is described under the second find. |
| The same with `--arbiter also`, growing from four nodes to six and 14 shards | 17 rounds kept all 3,799 starts, and none waited. |
| `promisecheck -seed 82002 -nodes 4 -grow 2 -lanes 3 -duration 120s -faults planned,forgetful,twobad,wipe,stale,reboot,kill,isolate -ops grow,drain,grow`, with `--arbiter also` | Nothing was lost or wrong in 27 moves. **It failed on 52 late timers.** Those that it printed fell due while two nodes were away, and leaders logged that they lacked a follower and their arbiter. The checker does not know that price. |
| `promisecheck -seed 82001 -nodes 3 -duration 100s -faults planned,fenced,wipe,stale,reboot,kill -ops roll`, upgrading from version 3 | Nothing was lost or wrong. **It failed on one-bad-disk-waits,** which was lost-disk-beside-reboot, because the fault `fenced` had no fence; see below. |
| `promisecheck -seed 82003 -nodes 3 -duration 120s -faults fenced,planned`, with that fault mended | It held. |
| Documents in two tenants, twice, with 12 rounds of kills and growth from three nodes to five | All 2,135 uploads read back, and none outlived its tree's erasure, nor did uploads that raced one, or 1,200 of one instance. In the second run, the store was left with one object for each document. 20 streams had exactly their journals. |
| A restore beside the live cluster | Earlier watchers got 409, and the live cluster lost no object. |

Three runs were spoilt by our harness, and repeated. One upgrade lacked `millrace-v3` beside the new program. The first run of documents counted folders as objects. And two random runs shared their ports, so that one read the other's cluster and got 404.

## Changed tests

| Change | Verdict |
|---|---|
| promisecheck's fault `fenced` | **Weaker.** It restarted the stopped node at once, which released the fence before any other step. Its reboot and its bad disk now follow planned stops. |
| `TestFencesAreOffByDefault`, removed | Its switch is gone, but no test was left that the flag is still accepted. One is now. |
| `TestSeedsWithFences`, whose operator attends to every planned stop | **Weaker, and left so.** The new wait is real, and has an expected failure. But the operator also attends to groups in which the stop left no fence. |
| The model's check of progress | It excuses only a bad disk at a fence's holder, which is that wait exactly. |
| The other scripts with fences, and `verify`'s reboot beside a dead node | As strict for planned stops. The crashes that they had are now reboot-beside-dead, since `--fence-after` is gone. `verify` is stricter without its excuse. |
| A resumption in the stored data's tests may get 409 | As strict, since the journal must then have grown. |
| The restore's clients repeat a deployment | As strict. They do so only if it was acknowledged after the point began. |
| A standby's metrics | As strict. Only `millrace_standby_` series come from the standby. |
| `TestLayout`, and the narrowed expected failure of refused starts | Stricter. |
| shardhost's tests after its split | No test is gone, and each removed assertion has its like. |
| The store's filters | All have moved to `file_set_test.go` with their limit on misses, and one expected failure is now an ordinary test. |
| The mesh | The tests of order and duplicates among frames went with that mechanism in 83e1d1d0, so relayed messages are now checked for arrival. The fuzzer and the tests of clocks have moved. |
| Documents, roles, tenants and the console | Stricter or the same. The same fields are stripped from replies, only earlier, and the console allows only its own `blob:` addresses. |

## Leads left

- An arbiter's node is ready before it has had its testimony, so `/readyz` does not show when the next node may be wiped. That has been [mended since](../bugs/2027-01-10-arbiter-on-former-machine.md#moves-onto-copies).
- Arbiters during an upgrade, with zones, and with loss of unsynced writes. Documents in S3, and watchers after an accepted loss, on real nodes.
- `Arbitration.pipelined` holds the peer that has testified, and has nothing to do with pipelining.
