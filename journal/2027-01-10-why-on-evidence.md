# `why` says only what it has evidence for

2027-01-10. Status: stands.

## The problem

A check of a46fcb10 got seven wrong explanations. Adding seven rules would have left their two causes: "Fine" was the absence of a matching rule,
and the rules went through an instance's waits, so that a token without one was invisible.

| case | it said | now |
|---|---|---|
| A job fails 15 times without a back-off. | fine, and waiting for 947 ms | the last error, wherever the job is |
| An ad-hoc subprocess is idle. | fine, and between two steps | `ACTIVATION` |
| `paid` expired, was published again, and a second wait for it has opened. | "Publish it again" | an ordinary wait |
| A worker stopped 95 s ago. | for 7 minutes, the cluster's uptime | the time for which jobs have waited unasked |
| `Paid` is published for `paid`, behind an event-based gateway. | fine | the near miss |
| Another instance took the message. | check the name and key | that instance |
| Three items fail with three errors. | the first, and "3 like it" | all three |

## The decisions

**There are three verdicts.** Trouble and fine each need evidence, and most waits have neither. A lease was considered as evidence and rejected, since a dead worker holds one too.

**The engine lists the tokens that have no wait,** each with a reason or as unknown. The list is apart from the public `waits`, whose readers take each for something
that a request or a timer ends. A test explains 500 random models after each of their inputs, and fails on a token without a finding or with an unknown reason.
It found two cases that we had not thought of. One is a boundary event that waits for a canceling listener of its task. The other showed a wrong guess: the engine's own `awaitsActivations`
is false for a subprocess in which nothing was ever activated, which was the reported case.

**No advice repeats a message or a signal.** Looking for a newer message of the same key was the first idea. It misses a repeat that was sent to the instance's key, and
a misspelt message stays in the inbox for good, so it would be blamed at each later wait. So the journal decides: a stray message counts only if the last 1,000 events
show none of the right name since. A person may also have made up for it outside the engine, so the advice is to ask the sender. The old advice to broadcast a signal again had the same fault.

**A suspension explains what it withholds.** Its jobs do not lack a worker, and its timers are neither late nor fine. Its other waits are explained as usual, because it takes its inputs.
