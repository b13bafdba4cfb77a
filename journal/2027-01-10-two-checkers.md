# Two checkers, not three

An independent check had written a third checker in Python. It found bugs that ours could not, but no landing ran it. We took its rules into `promisecheck`.

## How a rule gets its plant

It had about 120 rules, and a plant written by hand for 98. `promisecheck` checks a whole copy of the record for each plant, which takes about 0.2 s in its short run.
A hundred more would have added 20 s to the longest run of `make test-promises`, and as many closures that can go stale.

Instead a judge names what each case rests on: one call's answer, or some events of one journal. `-plant` spoils that evidence in a few general ways and judges the one story again.
The first run showed that this can fail: a blank answer did not break `job-priority-wrong`, because the judge then saw no job. So a case also names the member that it reads.
The older plants now run on four cores.

The Python checker's later stories noted their verdicts while they played. That is shorter, but a record can then be neither judged again nor spoilt, so we did not take it over.

## What runs when

Seven short stories joined the default set, with an eighth of its weight: `behind`, `race`, `pages`, `watch`, `hold`, `fenced` and `swap`. Twenty more are played by name in `make soak`.
With faults, they showed expired-document-served-after-blackout on a build without its fix, and they show wait-states-omit-held-token.

## What was left out

- The end of the retention period, and the feed after it. `promisecheck` judges by the final journals, which that run would delete. The other checker judged by the feed.
- A suspension that outlasts the dedup window, a stream that is resumed by `Last-Event-ID`, leases through a planned stop, a suspension of all versions with `holdBefore`, the feed's rows of an erasure, the variables of an ended task, and the state of a deleted definition.
- Its scripts that check a rule once and without faults.
