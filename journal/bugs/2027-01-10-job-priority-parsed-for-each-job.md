# Parsing a process took time that grew with the square of its jobs

Date: 2027-01-10

**How it showed.** A reproduction of [model-parsing-unmetered](2027-01-02-model-parsing-unmetered.md) needed 62 s to deploy 200 processes of 2,000 service tasks, where `a46fcb10` needed 17 s beside it. Its verdict does not judge that time.

**Cause.** Each job without a priority of its own looked for the process's among all the children of the process, and compiled it again. The meter did not see that search, and a shard parses on its apply loop. This came with priorities, so no release has it.

**Fix.** A process's priority is read once, when the first job needs it. A deployment carries the work that it has counted, so the log's rules are unchanged.

| One parse of 6,000 service tasks, in single runs on a busy machine | Before | After |
|---|---|---|
| alone | 0.43 s | 0.08 s |
| with 30,000 groups drawn beside them | 3.1 s | 0.15 s |
| with a priority of 12 KB of FEEL on the process | 24 s | 0.06 s |

Of eleven other shapes, among them user tasks, listeners, secrets and ad-hoc subprocesses, none grew like that after the fix. Seven of those were refused, so only their parsing up to the refusal was timed.

**Test.** `TestTheJobPriorityOfAProcessIsReadOnce`, and the new file "wide" of `TestTheWorkOfAnExcerptCoversItsStatements`, which runs in `make soak`. Both fail without the fix. The latter's file "jobs" had the bug too, but stayed a third below its allowance.
