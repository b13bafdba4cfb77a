# An inclusive join inside a loop deadlocked an ordinary model, with no incident

**How it showed.** A loop went around a parallel block with an inclusive fork and join in one branch. After both jobs the instance was active and had no wait.

**Cause.** The token at the parallel join had a path through the loop to the empty flow of the inclusive join, so each join waited for the other.

**Fix.** A token at another gateway is not waited for if it can also reach a flow that has a token, which is BPMN's rule. An active element is still waited for, as Camunda's documents say. If a scope has nothing left but tokens at gateways, its first inclusive join that has a token opens, because by those documents no active element can reach it.

**Test.** The last two models of `internal/process/testdata/scenarios/inclusive_gateways`, which stand still without the fix. The original reproduction now holds.

**Cost.** A join that may have to wait walks the model twice.

**Review.** An independent review read the fix, saw a test fail with each of its two rules removed, and ran the original reproduction again, which holds.
A third ran 5,000 random models of nested forks, joins and loops, with their jobs in random order. Each task ran as often as it should. `TestNestedJoinsAndLoopsRunEachTaskAsOftenAsTheySay` keeps 300 of them.
