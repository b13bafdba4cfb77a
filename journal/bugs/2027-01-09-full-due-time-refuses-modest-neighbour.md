# A process that filled a due time got a modest neighbour's starts refused

- **Found by** the independent check of b582c7ac, which caused it.
- **Showed as** 1,221 of 3,000 starts accepted, each with 70 µs of steps after its timer, beside a process that had filled their date. All had been accepted and on time before.
- **Cause:** [any process with steps](2027-01-09-many-processes-outrun-foresight.md) saw those of the others in a crowd, and so was left a sixteenth.
- **Fix:** only a process with a millisecond or more of steps after each timer sees them.
- **Test:** `TestADueTimeThatIsFullOfStepsHasRoomForAModestNeighbour`.
- **Cost:** modest steps are again limited for each process by itself. A costly process that comes second still gets only a sixteenth of a full date.
