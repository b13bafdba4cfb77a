# The new core in whole clusters

The core was designed against a model, and built against tests of single shards. The model is given its clock bounds, and has no Raft, restarts or write sets.
This entry records what the simulation and `verify` added. The tests are in `internal/testing/sim`.

## Races under faults

The old seeded runs passed at once. That proved less than it seemed, since their clients hardly race a wait that is unconfirmed. So `races_test.go` adds clients that act as soon as they read that a timer has opened a wait:
a recall and then a job's result, messages to a wait that a reminder keeps closing, a chain of three messages and a signal, messages to children and then to their parent, and inputs around a suspension. No message has a time to live, and none may be lost or out of order, with or without a timer's note.

About half of their first seeds ended with replicas that differed. A shard loads its list of fan-outs at the first use, and the end of a hold deleted its row just before that use.
A replica that had restarted, or had taken a write set, counted the hold off twice, and its fan-out never ended.

## Shards and commits

`footprint_test.go` counts the shards that serve a call or log an entry because of a request. The counts are the same at 12 shards and at 1,008: none for a deployment without message or signal start events,
one or two for a request to one instance, and one more for each further taker. A search is the control, and touches all. The replicas' periodic comparison is a log entry too, and at first looked like a decision that touched 8 shards.

`commits_test.go` slows only the links within a shard, to 40 ms each way. The main job's start then takes 92 to 100 ms of virtual time, its job's result 184 to 200 ms, and its publication 187 to 203 ms. That is 1, 2 and 2 commits in a row.

## Clocks

The design takes the earliest bound for late waits and for waits beside a job. The engine trusts the clocks while no round trip shows that they differ. `clock_offsets_test.go` began as an experiment on that choice.
It put instances and mailboxes in two cells, with links of 0, 40 and 300 ms between them, and clocks that differed by 5 ms to an hour in either direction.

| Rule | A message sent on sight of its wait | A message that had expired before its wait |
|---|---|---|
| Always trust the clocks. | It is lost when the mailbox's clock is behind. | It is taken when that is ahead. |
| Judge a wait by its age as it arrives. | It is lost on every slow link, even with good clocks. | It is not taken. |
| Always take the earliest bound. | It was never lost. | It is taken with good clocks, if it expired up to a commit and a link's delay before. |
| Trust the clocks while they may agree, and keep a reading until a receipt contradicts it. | It is lost when the clock is behind by less than the delay, even a delay of the first envelope alone. | It is taken after a clock has been put right, for as far back as that had been wrong. At first contact it is taken for up to 250 ms. |
| **The same, but a reading that is over a second old decides no expiry.** | It is lost only when the clock is behind by less than a lasting delay. | It is not taken with good clocks, and otherwise only within a round trip. |

Under the last rule, a mailbox asks for a wait's opening again only if it may hold an expired message that the process has not taken. So the main job pays nothing.
The loss that remains is [a known issue](bugs/2027-01-08-slow-link-hides-clock.md), and is the model's planted bug `job-ignored`. The earliest bound would end it, but would give wrong answers to clusters with good clocks, which are far more common.

## Tests and rules that changed

Each follows from a change of the guarantees.

| Before | Now |
|---|---|
| `status-is-final` held every `EXPIRED` to be final. | It holds `DELIVERED`, and any status that says `final`. A script checks that no status is final while a wait may yet take the message, and that it is then delivered. |
| `wait-open-when-acknowledged` applied to any message that was sent after its wait could be read. A flood broke it once in 13,051 cases, though the instance took every input in order. | It applies if that wait must have had its answer. The rules about losses are unchanged, and still count the waits behind it as open. |
| `expired-reaches-nobody` and `signal-spares-latecomers` went by a wait's own opening. | A wait that no reply was held for counts from its cause. For signals it gets the 100 ms that messages always had for the clocks. |
| A message for a wait that a timer had opened was taken before it was acknowledged. | The whole chain behind that wait must complete once the partition has healed. |
| A correlation was never refused beside such a wait. | It may be refused only while the wait is cut off, and must then leave nothing behind. The gateway tries for a second, where it tried for 275 ms. |
| A node that had missed a deployment still asked every shard. | Deleted, since no node asks. Another test still checks that a deployment which the key's shard has missed loses no message. |
| A bystander's queries did not grow with the publications. | A bystander is not touched at all. |
| A suspended instance's journal showed a message and a job's result at once. | It shows the result as queued, the message stays buffered, and both are taken before the resumption is acknowledged. |
| Every child waited for room on the disk. | A spread item does. A child within its family goes on. |
| An empty shard had five tables. | It also keeps its cluster version and its bindings. |
