# Erasing the copies in messages and signals

## The problem

A received message kept its variables for a dedup window after it had expired, and a thrown signal for an hour. Both are kept for a reason:
a repeat must be recognized, and a wait whose subscription arrives late must still get them.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Every message drops its variables as it expires | One more sweep and write for each message, and any wait that is delayed by an outage would lose its data. |
| An erasure deletes the message or the signal | A repeat would be delivered again, and a late wait of another process would never get an acknowledged message. |
| An erasure takes out only the variables | Built. Only erasures pay for messages. A late wait gets the event once, without the erased data. |

A message keeps its variables while it has not expired, is in flight, or is reserved for a suspended instance. A signal keeps them until every shard that is owed it has logged it.

A wrong guess: the names of thrown signals could be read from a journal's steps without its model. The test with markers still found the signals, and
the thrower now has an auxiliary row for each name.

## What is left

A message's correlation key is part of its id, and stays with that for the dedup window. A signal that was thrown before the upgrade keeps its variables for its hour.
