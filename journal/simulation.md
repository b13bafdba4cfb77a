# The simulation

Date: 2027-01-01
Status: current

`internal/testing/sim` runs real engines, Pebble included, on one seeded scheduler in virtual time. The
package comment has the commands. A seed replays a run only on the build that made it.

## Decisions

**One set of rules.** Simulated clients write the record that `millrace verify` writes, and its
checker judges it. A second checker would have needed its own proof that it can fail. The simulation
adds what a client cannot see: no panic, no fatal error, one answer a request, and equal digests.

**Its own file system.** Pebble's crashable one tears files in map order, copies a file at each sync,
and cannot keep unsynced writes through a kill and lose them in a later power cut. Ours keeps an undo
list for each file and a list of renamings for each folder. A power cut keeps none or some of them.

**Crashes inside a function.** A Sync loop is a coroutine that sleeps in each write and sync, so the
control loop overtakes it. Pebble cannot sleep that way, since it holds locks that other loops take.
There a trap copies the disk at the n-th change, the function runs on as a ghost, and the node
restarts from the copy.

**Pebble's goroutines** are outside the scheduler. A run lives in a `testing/synctest` bubble, and
waits for them after each function that may have used a store. 400 seeds, each run twice, gave equal
hashes of every frame and answer. The price: a compaction never overlaps other work here.

**Weeks** are too many to tick through. The test of 48-hour holds steps all wall clocks together
between the moments of interest, and leaves the monotonic ones alone.

## What it found

[testing.md](runs/tests.md#bugs-that-were-found) lists the bugs. After the first twelve, seeds 1 to 5,000 passed,
in 380 s on 8 cores. With a live majority the latest timer was
2.7 s late, and the longest wait of a request was 7.0 s. In the scripted failovers, at three seeds
each, the latest timer was 1.0 s late with the leader killed, paused or mute, 1.4 s with its disk slow
and 2.2 s with it deaf.

Bugs planted in the engine, and how many of 100 seeds failed: reads without confirming the lead, 2;
writes without the ascending ids, 1; time from the leader's clock alone, 26; checkpoints without a
sync, 27. So a bug in a narrow race needs the long form.

## Three rules are amended

Each asks more than the contract does, in a corner that real faults had not reached. `amendments.go`
says exactly what is excused.

- A wait that opened in time, and whose commit a fault held up, may take a message that has expired since.
- A message through a node that the deployment named as not reached may start nothing.
- Two leases may overlap across a change of leader that no client saw, because every node lost power 38 ms later.
  The elections then come from the engines' logs, and only one between the two leases, won by another node, counts.

## What it does not show

- Work takes no time in proportion to its size, so overload here comes only from slow and full disks.
- Files are damaged only while their node is down, and reads never fail.
- Two wrong clocks, or two bad disks under one shard, are outside the contract and never drawn.
- Under `--trust-disks`, a log that loses its end across a reboot looks like an older copy. A leader's
  heartbeat reveals it; if the only other holder of those writes is down, nothing does.
