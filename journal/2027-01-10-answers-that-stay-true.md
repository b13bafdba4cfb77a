# Answers that stay true when something changes

Independent checks of `7db3989f` found wrong answers that needed no fault. In each, the engine worked an answer out from the present, although it was owed by the past.
The options below were argued, and only the chosen ones were built. None was timed.

| problem | chosen | not chosen, and why |
|---|---|---|
| [A lowered setting reached back.](bugs/2027-01-10-shorter-window-doubles-earlier-start.md) | The shard remembers its former values. | An end in each instance makes every row larger. Delaying the change keeps later data for too long. |
| [An abandoned publication renewed its message.](bugs/2027-01-10-late-attempt-renews-message.md) | The node checks that the caller still waits, after it has learned the position. | Renewing only on request breaks every client's deliberate repeat. A rule for nodes that were just paused misses a request that the network has held. |
| [A migration reinterpreted written inputs.](bugs/2027-01-10-migrated-job-gets-wrong-secret.md) | The token keeps the shape of its mappings. | A refusal stops all instances at a task that gains a credential. |
| [A signal's instances were forgotten.](bugs/2027-01-10-signal-filter-forgets.md) | Rows outside the hours, with a review in one. | A 409 for old signals leaves the question unanswered. Rows that move hide from a running search. |
| [Replay missed a changed order.](bugs/2027-01-10-replay-misses-changed-order.md) | It compares the flows that were taken. | Comparing the models' flows calls a new branch that nobody took a difference. Comparing only what precedes what, at any distance, sees no change inside a loop. |

One guess was wrong. A request's context looked enough to tell that a gRPC caller has left, but after a pause its reset can lie unread behind thousands of other calls. So the node sends a ping.
