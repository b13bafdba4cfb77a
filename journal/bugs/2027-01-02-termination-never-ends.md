# A termination never ended beside a canceling listener and a token at a join

**How it showed.** A nested subprocess had a user task with a canceling listener and a token at a join. After a cancellation or a boundary timer, and the listener's job, the instance was active and had no wait.

**Cause.** Only the outermost terminated scope discarded the tokens at its joins. A nested scope that stayed behind went on counting them as children.

**Fix.** Every scope that stays behind discards them.

**Test.** "A scope that stays behind" in `internal/process/testdata/scenarios/canceling_listeners`, which stands still without the fix. The original reproduction now holds.

**Cost.** None.

**Review.** An independent review read the fix, saw its test fail with the heart of the fix removed, and ran the original reproduction again, which holds.
A third ran 8,500 further seeds of `FuzzRandomRepairs`, which draws canceling listeners and joins and demands that no instance stands still. None did.
