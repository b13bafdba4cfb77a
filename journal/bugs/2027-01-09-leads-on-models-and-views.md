# The smaller findings and the leads on models and views

**Found by** the independent checks of the interpreter and of the views at 41c8fb7b, each seen once or only read.

## Mended

| finding | cause and fix | test |
|---|---|---|
| An inclusive join that could open a second time waited while a listener held its first token. | Further tokens were considered only when the gateway completed. They are now also considered once it has been entered. | `TestAnInclusiveJoinOpensAgainWhileItsListenerRuns` |
| A knowledge model of the type number returned `"50000"` as text, and `> 1000` was null. | The type of its variable, and that of its body, were not read. The result is now converted or fails, as a decision's does. So a stored model with a wrong type now fails. | `TestAModelsResultAndAnInputWithANamespaceHaveTheirTypes` |
| Input data that was required as `urn:file#a` had no type. | Only `#a` was looked up. | the same |
| A search by `signalKey` could reflect more or less than its position. | See [sorted-search-ahead-of-position](2027-01-09-sorted-search-ahead-of-position.md). | `TestASearchBySignalReflectsItsPosition` covers the first. |
| A null priority, ranges under `PRIORITY`, and a lost instruction to terminate. | See [interpreter-small-faults](2027-01-09-interpreter-small-faults.md). | |

## Mended later

- An erasure's counts left out children. See [erasure-counts-miss-children](2027-01-09-erasure-counts-miss-children.md).

## Tried on three nodes, and as documented

- A form was deleted while its task was open, and all nodes were killed. The task's form was 404, the task could be completed, and a new task got `FORM_NOT_FOUND`.
- A timer start event fired each second through 14 deployments and deletions, with a node killed after each. Each of 20 due times started one instance, of the right version.

## Only read, and left

- In a loop, an inclusive join waits for a branch that can reach it only in the next round. That is the rule which the manual promises.
- A loop in FEEL fails at 8,000 to 10,000 items. It meets the stated limit of 200,000 steps, and says so.
- The copies of variables that are kept for compensation count towards an instance's limit, as the manual says. The incident's advice does not mention them.
- A new index after a loss of the catalog cannot have a `Since` that is too low, because each loss begins an era that is in the upper half of that number.

## Not tried

A comparison of typed DMN models with Camunda's library, models in a tenant, and searches across cut links, a shard of over 262,144 instances or the change of the hour.
