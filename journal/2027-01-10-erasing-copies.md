# Erasing the copies in messages and signals

## The problem

A received message kept its variables for a dedup window after it had expired, and a thrown signal for an hour. Both are kept for a reason:
a repeat must be recognized, and a wait whose subscription arrives late must still get them.

## Options

| Option | Verdict |
|---|---|
| Every message drops its variables as it expires | One more sweep and write for each message, and any wait that is delayed by an outage would lose its data. |
| An erasure deletes the message or the signal | A repeat would be delivered again, and a late wait of another process would never get an acknowledged message. |
| An erasure takes out only the variables | Built in `9f4c9c0c`, and undone. With two of five nodes down, 13 of 13 late waits of other instances went on without their variables, and nothing in their journals said so. |
| The variables go once no wait can be late for them | Not built. No shard knows that: lateness hides in overdue timers, outboxes and backlogs, and passes from shard to shard. |
| The copies stay for their time, and the manual lists them | Chosen. A copy that expires by itself does less harm than a live instance that decides without its data. |

A wrong guess in `9f4c9c0c`: the names of thrown signals could be read from a journal's steps without its model. The test with markers still found the signals, and
the thrower needed an auxiliary row for each name.

## What is left

A message's variables and correlation key stay for the dedup window past its expiry, and a signal's variables for an hour. To remove them sooner, the cluster
needs a time before which no wait can count as open any more. `TestALateWaitGetsItsVariablesAfterAnotherInstanceIsErased` guards the next attempt.
