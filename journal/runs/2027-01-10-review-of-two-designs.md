# A review of two designs

Date: 2027-01-10

An independent review read [two times](../2027-01-10-two-times.md) with its model, and [pairs by default](../2027-01-10-pairs-by-default.md). Two counter-examples were run in the model. All others are on paper.

**Neither can be built whole as it stands.** Steps 1 to 3 of the plan for two times can begin after the changes below, but its votes need another round. Of the design for pairs, rules 1 and 5 can be built, and rules 2 and 3 cannot.

## Two times

The argument for rules 1 to 3 is right. Two majorities share a vote, and 450 ppm covers the slew and both drifts, with nothing to spare.

### The votes, which must change before steps 5 and 6

1. **An outage of most voters leaves the intervals wide for longer than it lasted.** Voters that reboot vote their whole interval, and every majority then has such a vote, even when all are back.
   In the model, two of three voters were away for 1,000 steps. The intervals were narrow 2 steps after a cut, but 1,793 steps after a reboot. So an outage of 20 minutes costs 36 more, which is writes-stay-slow-after-catalog again.
   Today's keeper narrows at once. The votes need something like its credit, or the option of a keeper with a lease is the better one.
2. **One older copy of a disk breaks the invariant.** Voters 0 and 1 stop while 2 is cut off, and the next list begins. Voter 1 then returns beside 2, on a copy from before its stop. Both lists now have a majority.
   In the model the intervals missed each other, and met if the disk was sound. A rebooted voter must learn from a majority that its list is current, or this is a fourth exception.
3. **A lost majority of voters can never be replaced.** Rule 5 needs it to stop, and rule 6 needs it for a guess. So the next blackout stops the cluster for good, and `recover --gone` must cover voters.
4. **Rule 5 depends on the catalog.** If that fails after the old voters have stopped, and before the new ones know, nobody votes. The new voters must count the stops themselves. The model has a catalog that never fails.
5. **Rule 6 is not modelled.** The model tells each node that there was a blackout, and lets a guess read every log. The exchange, its late answers and questions 2 and 3 are all untested.
   With clocks that are behind, a guess can lie below the log of a shard that is still down. A later signal then precedes that shard's waits.
   It is simpler if each voter stores a ceiling a minute ahead of its vote, and a guess is at least the highest of a majority. That replaces the reading of logs, and fails only after time without the voters.

### Waiting once, which must change before step 2

6. **Rule 8 covers only envelopes.** Acknowledgements, deployments and the answers of other shards are causes too, and the commit wait orders them today. Each must carry its order, or the first invariant fails.
7. **"At least" allows ties.** Today an effect on another shard has a strictly later time. A wait with the order of the signal that caused it must not get that signal, so rule 8 must say "has passed".
8. **Rule 9 needs a node that has the time.** After a blackout it would hold the reads that work without one today. The leader should send no order once its own lower bound has passed it, and old data then waits for nothing.
   The rule must also name refusals, searches, watches and backups, which all show effects.

### The time of day, which must change before step 3

9. **Times of day do cross shards.** `Fanouts.hasLost` compares a signal's `SentAt` with the receiver's dedup window. If that goes by the wall clocks, one shard's jump can deliver another's signal twice. What recognises a repeated envelope must go by order.
   The catalog's time of day also decides which occurrences a version owes. `LastFired` prevents doubles, but not occurrences that are skipped or invented on shards with right clocks.
10. **Thinning to steps of over a second loses drift.** Order may part from the clocks by 350 ppm, or 30 s a day, in steps of 2 ms. Rows must be thinned by the error that this adds up to, and a settled expiry must not move.
    At 100 ppm, each idle shard would also log an entry every 20 s, for ever. Interpolating between rows would end both.
11. **`Reached` cannot be exact.** Its upper bound misses a signal from just after the due time, and its lower bound takes one from just before. The design must choose, and the guarantees must state the width as the tolerance.
12. **"The later one wins" does move something.** Signals are retained by order, so a leap of an hour drops them on every shard. Today's limit by the wall clock guards against that, and the design deletes it.

As to question 1, journals' times that go back would weaken a promise. A shard should show the later of the time and its last, and the API should give the order too.

The design cannot let every cell fail in a cluster of two cells, and says so. On four machines, the loss of two voters also stops the rest after a blackout.

## Pairs by default

**The proof is right,** if X is all the other machines. It shows more than is claimed in one respect, and less in another.

- It does not need C and X to die together. Let C die at any earlier time, and B, C and X still hold the same in both histories. So a shard that outlives C and then X must wait in some blackout that began with C down.
- It does not show that the stopping case is the smallest. It needs all other machines to fail, and the design stops when two of 400 do beside a replica. That is a fair price for three zones, but a choice.

### Counter-examples

1. **Faults that come one after the other do stop a shard.** C dies and the term is covered. Then the arbiters die, and A's process restarts, or the lead changes. The new term needs a note, and rule 3 cannot drop the arbiters without C. Today A and B go on.
   A cover must belong to the pair and outlast terms. That is the set of replicas which [the arbiter](../2027-01-10-arbiter.md#why-not-a-set-of-replicas) rejected, so its drawbacks need answers.
2. **One partition stops a shard, in a cluster of any size.** A cut that leaves A and B by themselves takes C and all arbiters at once. The proof makes this unavoidable, but "it takes three machines" hides that it is a single fault.
3. **A blackout that is spread over more than a second can stop a shard.** C dies first, the term is covered, the rest die, and A stays down. Today's arbiter gets through that, and batteries make it likely.
4. **The end of a cover can lose a write.** Suppose that "A's reboot needs only B" means without arbiters. A ends the cover while B is cut off, and commits with C. It returns on an older copy, and B, which still believes in the cover, vouches for it.
   Both of the pair must store the end before it counts, or else the recovery must ask the arbiters.
5. **A restarted arbiter can forget a cover.** It takes its record from two witnesses, who give positions. If the pair then commits without notes, one older copy loses those writes. Replicas must store the cover, and testify to it.
6. **A note no longer only grows.** One term can have a cover, its end and another cover, and three arbiters may each have missed one. They need serial numbers, or a term may have only one cover.
7. **Four machines over three zones get no arbiter.** The fourth shares a zone with a replica, so rule 5 forbids it. By the proof nothing can help there. The design names only two zones.

We found no counter-example to rules 1 and 4, or to the dropping in rule 3, provided that a recovery takes the later of the sets that it hears. The table of other parts omits keyless messages, and the messages that an accepted loss holds.

### What is simpler

Build only rules 1, 4 and 5, with notes of positions, and drop a silent arbiter by today's move, but within seconds. A note then only grows, and nothing new needs a proof.
That gets through the eight cases, over three zones and in a slow blackout. It gives up only a shard that has a replica down and then loses most of its arbiters, which the cover as written saves only until the next election.

Either way, some cases that work today must stop. That has to be accepted, with the partition named, before arbiters become the default.
