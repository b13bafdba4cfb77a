# Packing a long run of one byte stopped a leader

Date: 2027-01-10

**How it showed.** In a run of `promisecheck` on starved cores, a leader said that it had stopped applying the log, and passed the lead on. Its replica was still "catching up" four minutes later,
so the node was not ready and a move waited. Nothing was lost. This broke P10, and came with [smaller write sets](../2027-01-10-smaller-write-sets.md), so no release has it.

**Cause.** A stack dump from a second run showed the apply loop in `lz.Pack`, on a variable of 900,000 equal characters. Such a run repeats itself at a distance of three bytes, which is too near to copy from.
`Pack` found that out only after comparing the whole rest of the run, and did so again three bytes further on. Runs of 50, 100 and 200 KB took 0.24, 1.5 and 12 s on a crowded core.

A large write set is packed only if it has many writes or was costly, which is why the tests of large variables missed it. On three real nodes, a start with 200,000 equal characters and 200 parallel jobs stopped its leader
in both of two tries. With random text of that length, or with the fix, it did not.

**Fix.** `Pack` compares no more bytes than it could copy. The 200 KB now take about a millisecond. The packed bytes of those runs and of 3,000 random texts are the same as before.

**Wrong guesses.** We first suspected a lost wake-up in `awaitPoll`, which four million rounds did not show, and then the sorted searches that were timing out on that shard. We had also read `Pack`, but only asked whether it ends.

**Test.** `TestLongRunsOfAShortPatternComeBack` packs 6 MB of each short pattern, which would have taken hours.
