# Readers of the feed slow down while some shards are down

**Found by** [the runs with shards that are down](../2027-01-08-shards-that-are-down.md). It is still open.

**How it showed.** With 6% of the shards down, readers of the feed kept only 75 to 95% of their rate.

**Likely cause.** A page's time is mostly waits for a flush at each hop. The longer paths around dead relays, and the pings for dead shards, add such waits.

**What is left to try.** Relaying nodes now flush sooner while they are idle. Measure that on 48 real nodes with quiet cores, and mend what remains.

**Test.** There is none, because one attempt (`075a7afb`) did not reproduce a lasting slowdown. It simulates 48 nodes with one seed, four readers and eight clients that start instances, and kills two nodes of one cell.
With more rounds of 3 s than that commit has, the readers got 488, 569 and 529 pages before the outage, and 89 in its first round. After a pause of 5 s they got 347, 452, 523, 725 and 934.
The early loss was time spent on refused reads, which took up to about 0.65 s each until some 17 s into the outage. The rate never settled, so the run does not show that the bug is gone. A test needs a steady rate before the outage.
