# A request did not wait for all that its thrown signal led to

**How it showed.** A message made an instance throw a signal, whose catcher called a child. The sender's next message, which had no time to live, expired before the child waited for it. No fault was needed.

**Cause.** To avoid deadlock, a thrown signal waited only for its receivers' own waits, and not for their children, parents or signals. A throw after a pause was not followed at all.
Nor was the signal of a child that ended straight after throwing it, because the child's result took the call out of its parent's barrier. The same went for an instance that a kept message started when its key was freed.

**Fix.** Each envelope has a depth, which is the number of thrown signals between it and a request. A signal waits for its receivers' envelopes of its own depth or more, so no barrier can wait for itself (`internal/shard/barrier_depth.go`).
A paused instance's throws are followed, after any number of pauses. A parent goes on waiting for a child that has ended with envelopes unconfirmed, and an instance for such a successor.

A paused instance was still given up after 64 steps that threw, or at its first pause for throttling, in case it was an endless loop. That also hit a multi-instance with a few hundred throws.
Now the model decides (`internal/model/bpmn/endless_throws.go`). The bound applies to a process with a loop of throws that has no wait and no exit. Any other run of work is followed to its end.

A chain was given up after six signals, for the same reason, and then wherever a name came up again. Now any chain or circle is followed for 64 links. A circle can branch, so after the sixth link
a repeated name is followed only while the thrower's outbox holds fewer than 256 envelopes.

A step after a pause or a decision took the greatest depth at which anything had waited for its instance, for as long as the barrier stood. So under a steady load, chains of three signals that came back to one instance added up, and about 1% were acknowledged too soon.
Now such a step leaves out the chains from before the instance last had no work of its own.

**Still open.** Any chain or circle is given up after 64 links, and a circle also where its thrower's outbox is not nearly empty. Chains that meet in a busy instance count as the longer one, because a step cannot tell whose work it continues. So short chains still add up in an instance that is never at rest, or whose paths take kept messages.
The old bound on a paused instance holds in a process that throws for ever, and once 4,096 of an instance's throws are unconfirmed, because receivers that never come to rest would fill its outbox. A message with no time to live can still miss a wait that lies behind those.

Following signals without a bound was tried, with wider names for the barriers. A chain of 20 was then safe. But each link waits for the next, so a signal that starts its own thrower
left one more envelope in an outbox for every link: 403 after 402 links, and none was ever released. Each also keeps its signal from being deleted. So one model could fill a shard, against P10, and the change was withdrawn.
A higher bound only moves the edge. A bound on time would acknowledge too soon whenever a shard is down for longer.
No engine can tell an endless circle from a long one, so a full fix must leave such requests unknown. To answer a repeat, it must find the end of a chain without keeping its links. That needs another protocol, and was not built.

A depth without a bound was also built, against the chains that add up. It bounded only the different names and the links of each, and a busy instance dropped the repeats from a chain's names.
Each link then waited for those of later requests. In the model of `TestShortChainsThatComeBackToABusyInstanceDoNotAddUp`, 91 requests of 2,000 were acknowledged while the load lasted, and one was still acknowledged too soon. So it was withdrawn.

**Test.** `TestARequestWaitsForWhatItsThrownSignalLeadsTo`, `TestARequestFollowsAThrowAfterAnyNumberOfPauses`, `TestARequestFollowsAThrowAfterManyOthers`, `TestThrowsThatAreNeverConfirmedDoNotFillAnOutbox`, `TestARequestFollowsALongChainOfAnyKindOfLink`, `TestARequestWaitsForTheSignalOfASuccessorThatHasEnded` and `FuzzPlacementChangesNoHistory` in `internal/shard` fail without the fix, and `TestEveryStartIsAcknowledged` and `TestAnEndlessChainHoldsNeitherItsStartNorAnyEnvelope` have the endless models.
`TestARequestFollowsChainsThatMeet`, `TestShortChainsThatComeBackToABusyInstanceDoNotAddUp`, `TestAShortChainIsFollowedBesideEndlessCirclesInItsInstance` and the shorter circles of `TestARequestFollowsEveryThrownSignal` fail without the fix too.
Its longer ones and `TestShortChainsThatTakeKeptMessagesInABusyInstanceDoNotAddUp` show what is left, and are expected to fail.
`TestAStartThatLeadsIntoAnEndlessCircleIsAcknowledged`, `TestACircleThatBranchesHoldsABoundedNumberOfLinks` and `TestEndlessCirclesLeaveRoomAtTheBarriersForOtherProcesses` guard the bounds.
On three nodes, 74 of 121 messages behind circles of 10 to 63 turns expired before. Afterwards none of 44 did with up to eight circles at once, and 11 of 96 with 32 at once. Behind chains that came back to one instance, three of 2,480 did before, and none afterwards. Those runs had the first bound on circles, and the ones with circles had no rule for busy instances.
The [independent check](../runs/promises.md) ran the two final rules together. None of 293 messages expired behind finite circles, where 53 of 111 had, but 5 of 25 did beside an endless circle that branched. None of 12,347 requests through a busy instance was acknowledged too soon, where 32 had been.
With the rule for circles alone, none of 300 random webs with splits and repeats was acknowledged too soon. One needed 22,000 random steps, where the test allows 20,000.
On three nodes, a message behind 41 signals, or behind 300 or 1,000 throws of a multi-instance, expired in six tries of six before, and in none afterwards.
Beside endless circles, one of which branched, other timers were at most 0.3 s late over 90 s, and memory and disk grew about as they had before.

**Cost.** Each link adds about five commits to the acknowledgement. Envelopes, signals and the barriers' rows have new fields, with eight bytes for each link.
On three nodes, a start that led to 41 signals took 0.4 s. One with 1,000 throws of one name took 5.4 s, and one with 6,000 was unknown until a repeat after 35 s, because its thrower was throttled.
A request into an endless loop whose exit leads to a throw [stays unknown](2027-01-02-endless-work-holds-reply.md), as it does if the exit leads to a wait.
So does one into a loop of throws that has an exit and never takes it, which used to be acknowledged.
A tree of signals is waited for as a whole. One that doubled for 13 links was unknown for 44 s, where it had been acknowledged too soon after 0.3 s. One that doubled for 40 links wrote about three times as much to disk as before, while its links waited.
A start into an endless circle takes 0.7 s instead of 0.1 s, and a circle that goes through a child keeps up to 64 links in the outboxes while it runs. A start into an endless circle that doubles used to be acknowledged. It is now often unknown, because that circle [stands still](2027-01-02-throttled-circle-stalls.md), until its definition is deleted. A bound of 128 envelopes did not mend that, nor did counting the envelopes of the running commit.
Chains that come back to an instance with little rest [hold their requests](2027-01-02-endless-work-holds-reply.md), because only their growing depth had kept each from waiting for ever later ones. With two decisions for each request, at 50 requests a second on three nodes, the median was 8 s.
It was 0.7 s with the rule for circles alone, and 0.08 s with neither rule. The longest wait was as long as the load, and one node's memory doubled meanwhile. At 30 a second the median stayed at 0.04 s.
With the final rules and a minute at 50 a second, the median was 20 s instead of 0.3 s, and 7,887 attempts got 504. The rule is kept, because the contract puts safety before time.
In a script, five or six endless circles through the decisions of one instance left its other requests unknown. While circles were given up at the sixth link, six did not, and 16 did.

**Review.** An independent review checked the part about pauses. Its test fails without it. Starts are still answered for endless loops that pause between their throws, spin beside them, or spin after one.
An endless loop whose own instance catches each of its throws [leaves its start unknown](2027-01-02-endless-work-holds-reply.md), because each catch begins the count again. It did so before this change too.

Another independent review attacked the rule about loops that can end, and the earlier one about names, and kept both. Their tests fail without them, and the changed tests are as strict as before.
No barrier waited for itself in 150 random webs of chains that meet and part, with children that signal to their parents (`TestChainsThatMeetAreAllAcknowledged`). With splits and repeats, three webs of 100 were acknowledged too soon, because of the names of another chain.
On three nodes, loops with a job or a timer and a throw in each turn were answered at once, and a tree of signals was followed to its end through a restart of all nodes.
Beside a ring of 40 names that doubled at each link, other timers were at most 0.5 s late over two minutes, memory was about as before, and an operator stopped it in 6 s. The independent check lost none of 87 messages behind relays, where it had lost 18.
`FuzzEntryIsBounded` passes on seed 42, in about 20 s before the change and after it. With `-fuzz`, Go ends any input after 10 s, so such a seed can fail `make fuzz`, but not `make test`.
The attack also found that [a burst of circles stands still](2027-01-02-throttled-circle-stalls.md), as it did before.
Another independent review checked the change to `barrier_rounds_test.go`. Its network now holds a reply at its depth, as a leader does. No assertion, load or seed has changed, so its tests are as strict as before.

Another independent review attacked the longer circles. Their first bound was 1,024 links of each name, but only 512 envelopes may wait at one shard's barriers. So beside 40 endless circles through children, another process's calls took up to 1.6 s instead of 0.1 s, and none of the 40 starts was answered in 20 s.
The bound now covers the whole outbox. Other processes' starts, calls, publications, broadcasts and short chains are about as fast as before beside 300 such circles, and beside 30 that double. The same review measured the cost of the rule for busy instances, and withdrew it.
Two limits in older tests follow from the longer circles. `TestAnEndlessChainHoldsNeitherItsStartNorAnyEnvelope` allows a depth of 64, and 384 envelopes for the circle through a child, which holds 315.
Two circles in `TestEveryStartIsAcknowledged` get 200,000 random steps instead of 20,000, because they took about 34,000 and 159,000. `TestARequestFollowsChainsThatMeet` used to stop at its first failure, and now must pass every seed that it reached then.

Another independent review restored that rule, because safety ranks above bounds on time. `TestChainsThatComeBackToABusyInstanceAreAcknowledgedWhileTheLoadLasts` now demands that no answer is early and that all come once the load ends. Its demand for answers under load is expected to fail.
They also checked the bound on the outbox. It reads at most 256 rows, through the meter, and only replicated ones, so all replicas agree. Without it, its tests find 20,547 links held and up to 3,884 envelopes at one shard's barriers.
For a given chain it never gives up earlier than the rule about names did. But a circle now reaches a depth of 64, and can lend that depth to a short chain that it meets in a busy instance, which is then given up.
Beside one to six endless circles, 14 of 14,400 such requests were acknowledged too soon with the rule for circles alone, and none with both rules or with neither. That does not prove that it cannot happen with both.
Someone who wrote neither rule then checked the changed tests. They are looser only where following 64 links requires it: one circle may hold 384 envelopes instead of 100, and two circles may take ten times as many steps. All 400 seeds of `TestARequestFollowsChainsThatMeet` passed once.

**Fixed on 8 January.** A reply still follows only 64 links, but the waits beyond them count from their cause and collect what they have missed. The two expected failures that asked for a reply to wait beyond link 64 were replaced by `TestAChainOfAnyLengthLosesNeitherAMessageNorASignal`, which has 150 links and wrong clocks. The third, about chains that meet, passes unchanged. See [retained signals](../2027-01-08-retained-signals.md).
