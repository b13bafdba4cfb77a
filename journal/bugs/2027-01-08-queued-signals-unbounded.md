# Signals queue without a bound at an instance that cannot take them

**How it showed.** A suspended instance that listens in a loop was sent 2,048 signals, and queued them all. Requests are refused at 1,024. The same happens behind a wait whose key's shard is down. P7 says that every queue is bounded.

Since cluster version 4 a suspended instance takes its signals, so only the case of the outage remains.

**Cause.** A signal is accepted by the shard of its name, which does not know the instance.

**Still open.** A full queue leaves two choices. To drop the signal loses what P1 and P3 owe the instance, since the engine cannot know that it will not come back to its wait.
To refuse the name lets one waiting instance stop the signals of every other process, against P9 and P10. Safety comes first, so the bound gives way.
The queue is in rows and not in memory, and grows as the instance's journal would if it were running. A nearly full disk refuses the signals in the end.

**Test.** `TestTheSignalsThatQueueAtAnInstanceAreBounded` in `internal/shard/known_issues_test.go` is expected to fail. It counts the queue of an instance whose message wait has no answer.
