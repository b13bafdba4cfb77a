# recount-loses-values

- **Found by** the independent check of the views at 41c8fb7b.
- **How it showed.** After a new index, 435 of 765 values lost their runs at the same position.
- **Cause.** Each generation of the statistics kept the first 256 values that it met. Live counting meets them in the order of commits, and a recount in the order of starts.
- **Fix.** The values that are counted apart are those that came first by time, and all generations share one list of them. A recount in which an earlier value displaces a later one runs a second time. That happens only where the list was incomplete, as after a new index or a restore. Keeping the lowest hashes would need no second pass, but a later run could then take a value's figures away. Counting every value would make reads cost more with more instances.
- **Test.** `TestARecountKeepsTheValuesThatWereCountedApart` and `TestAnIndexThatComesLaterGivesTheSameFigures`.
- **Cost and limits.** Such a recount takes twice as long. An erased value keeps its place in the list, as a hash of 64 bits, until its hour is dropped. If the 256th and the 257th value came in the same millisecond, a list that is made anew from the journals may choose the other one.
