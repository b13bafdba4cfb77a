# Moves to an added node did not end under load

**Found** in [a run of the faults](../runs/2027-01-10-one-build.md#the-faults), and again by an independent check.

**Causes.** A copy got 8% of a busy sender, together with all other deferrable work. We took that for the whole cause, but it was the smaller one.
An observer gets no write sets, so it runs every command of the shard beside what its node already holds. Nothing made it gain on the leader.

**Fix.** Copies for moves get a quarter of the sender's cores at least. Observers report how far they have come, and the leader counts them among the
followers for which it refuses starts. An observer must regain a quarter of a second in each second, and is then held within 200 ms.

Three nodes of one core were about 85% busy with 5,000 shipments a second, on stores of 300 MiB. The fourth shared its core with the generator, and got
60% of it. The machine was overloaded by other work, and each run was made once.

| Build | First move | Second move | Starts refused during the second |
|---|---|---|---|
| the larger share alone | 27 s | copied in 16 s, and had not caught up 55 s later | about 10% |
| with the limit on starts | 24 s | 87 s | about 35% |

The third move's copy was still under way when the second run ended, 35 s after it had begun.

**Cost.** Starts are refused while an observer gains too slowly. `MoveProgress` has one more field.

**Left to try.** Write sets for observers would spare most of those refusals.

**Test.** `TestAnObserverCatchesUpInFourTimesItsLag` covers the rule. No test has whole nodes under such load.
