# lookup-sees-later-variables: decisions and tasks with forms read later values

**Found by.** The independent check of the core at `41c8fb7b`.

**How it showed.** A loop that forked user tasks with a linked form for three people assigned all three to the last. A conditional boundary event could end a business rule task before its decision.

**Cause.** These elements wait for the version of their decision or form, and are evaluated when it comes. The run took all other paths and conditions first.

**Fix.** A run waits for the answer before it checks a condition, or enters an element that could write a variable or end another. Waiting before all other work was tried first, in `610075d9`. A timer on a parallel path then waited for the catalog, which `TestABindingThatNoLeaderAnswersDoesNotHoldUpATimer` caught. Copying the variables at the entry was rejected, because it would journal them for each task.

**Test.** `TestScenarios/look_ups` in `internal/process`.

**Cost.** While the version is not known, as when the catalog is down, the instance's other paths stop at the first such element.
