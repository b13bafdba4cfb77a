# Handing the lead over for a slow disk, and not for load

Date: 2027-01-01
Status: replaced by [one measure of a leader](2027-01-08-leadership.md)

## The problem

A leader applies an entry only once its own disk has it. It used to hand over after two syncs of 250 ms, or when it was 2 s behind in applying the log.

- With 60 ms fsyncs on one of three nodes, and 1,500 shipments a second, 6,156 of 22,546 starts were refused, and nobody handed over.
- In the simulation, three equally slow disks of about 400 ms caused up to three elections in 12 s.
- A leader that is behind because its shard is busy passed the load to a follower, which looks healthy only because it takes write sets.

## The design

Each Raft message carries the median of its sender's last seven syncs. A leader compares itself with its quickest fit follower, and a follower with its leader.
A replica is unfit once its every sync for a second has taken three times the other's median, and 20 ms more. It is fit again at twice that median and 10 ms,
and the preferred leader must stay within that for 4 s before it asks for the lead. A sync that has not ended counts by its age, so a stuck disk needs no rule of its own.

Being behind in the log still keeps a follower from taking the lead, and makes a new leader pass it on. A leader that fell behind in its own term keeps the lead,
unless it finishes no entry for 2 s.

With this, the slow node hands over once, no start is refused, and the p99 is 63 ms where it was 159 ms.

## Options

| Option | Verdict |
|---|---|
| A lower fixed threshold | Weighed on paper only. A cluster of equally slow disks would have no fit replica. |
| An exponential average | Weighed on paper only. One slow sync on an idle node would stay in it, and cause a hand-over. |
| Median against median | Built first. On overloaded cores the median reached 95 ms on a disk of about 1 ms, because the goroutine waits for the core after the system call. One such run had a hand-over, which we put down to that. |
| Subtracting the scheduler's delay | A probe measured 0 to 57 ms, and followed the sync times only loosely. It would also have needed a loop of its own. |
| The replica's quickest sync against the other's median | Chosen. A busy node still has some quick syncs. One overloaded run had no hand-over, but neither had a second run of the first design, so the evidence for this step is the reasoning and a unit test. |

## What is left

- A leader whose processor is slow, but which still applies its log, does not hand over. Followers do not run the entries, so they have no speed to compare it with.
- The median moves only when there are writes. In an idle cluster the lead therefore once stayed away for good, after two equal disks had last measured 45 and 15 ms by chance.
  A preferred replica that is held back by its sync time now has its idle log write an empty batch twice a second, which goes on for as long as its disk is really slower.
  Ignoring a small difference while the log is idle was tried first. It did nothing for a replica that its last measurement had made unfit.
