# An instance that never comes to rest leaves its requests unknown

**How it showed.** A start leads into an endless loop with an exit to a wait or a throw, or to a call that is followed, or to the end of such a call's child. It takes effect, but it and all its repeats get 504.
So did the requests to an instance that got them faster than its decisions were made, until that load ended. Nothing is lost or doubled.

**Cause.** A request is [acknowledged once the waits that it leads to are in place](../2027-01-02-acknowledgements.md). A pending decision or a pause did not say whose work it was, so it held up [every round](2027-01-02-busy-instance-barrier.md) of the barrier.

**Fix.** An instance takes its postponed results in order. So a round notes the instance's version, and stops waiting for the instance's own work once that has caught up to it. A result that continues the round's work, such as a child's, moves that mark on.

**Still open.** That mark covers all the results before it. If each request's path has a decision and also a child's result or a buffered message, and the requests outrun the decisions, a round can grow for as long as the load lasts.
So can one in an instance with little rest, to which its own thrown signals come back, under a load or in several endless circles. That is the price of [following them to their ends](2027-01-02-thrown-signal-chain.md).

Beside a loop that can reach no wait, a request is held too if the inbox has messages of more than 16 names, and an open wait may lead to another. The [search for a message that can be taken](2027-01-02-inbox-beside-endless-loop.md) stops at that number.
It is also held if a message in the inbox [waits for room](2027-01-02-room-for-inbox-unforeseen.md), which any turn of the loop may make.

A loop of throws that has an exit is [waited for too](2027-01-02-thrown-signal-chain.md), and so are very many throws that do end. Their requests are unknown for as long as that work lasts.

The endless loop has no fix. Take a loop whose exit leads to a signal wait, and suppose that its start is acknowledged while it still runs. The exit may be taken in the very next step: its condition can read a counter or the time, or call a decision
that is deployed later. Then the start was acknowledged before the wait that it opens, which P3 forbids, and a signal that is sent next is missed. The engine cannot know that the exit will never be taken, because the run so far is the same in both cases.
So it may not acknowledge the start while the loop runs, and "unknown" is the only true answer. An operator can suspend or cancel the instance, which releases the reply.

**Test.** `TestAnInstanceThatAlwaysHasADecisionPendingAcknowledgesItsRequests` and the paths with decisions in `TestABusyInstanceAcknowledgesEachRequestInItsTurn`, in `internal/shard/barrier_rounds_test.go`, fail without the fix.
`TestAStartIsAcknowledgedAlthoughItsLoopNeverTakesItsExit`, `TestAStartIsAcknowledgedAlthoughItsScriptsNeverReachTheirThrow` and `TestRequestsThatOutrunADecisionAndAChildAreAcknowledged` in `internal/shard/known_issues_test.go` are expected to fail.
So is `TestMessagesOfManyNamesAreAcknowledgedBesideAnEndlessLoop` in `internal/shard/barrier_inbox_test.go`.
In `internal/shard/barrier_circle_test.go`, so are the demands for timely answers in `TestChainsThatComeBackToAnInstanceWithoutRestAreAcknowledged`, `TestChainsThatComeBackToABusyInstanceAreAcknowledgedWhileTheLoadLasts` and `TestAShortChainIsFollowedBesideEndlessCirclesInItsInstance`.

**Cost.** An instance's barrier row has two more fields, and is read and often written in each step of an instance that has work left.

**Review.** An independent review sent bursts of requests along random paths of decisions, calls, throws and kept messages. That found [two ways to an early acknowledgement](2027-01-02-busy-instance-acknowledges-early.md), which are mended.

**With families and holds.** The barrier is gone and a run is bounded, which ends all the cases above but one. A loop of throws is throttled, and so took minutes to reach that bound.
A throw that had to wait for earlier ones now counts as a link, so the hold ends after six, which is about 850 throws or 5 s. The run goes on as a late one, and loses nothing.
Counting every throttled pause would have acknowledged a request whose first throw was still waiting for other instances' signals.
`TestAStartThatLeadsIntoAnEndlessLoopOfThrowsIsAcknowledged` fails without the fix.
