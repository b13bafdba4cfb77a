# An operator says when an earlier release's repeats have run out

2027-01-10. Status: stands.

## The problem

Cluster version 4 [refuses the changes](2027-01-10-where-an-input-goes.md) after which a repeat would act again, and marks an input's messages. Neither reaches what `a46fcb10` has done already.
On real upgrades, [a repeat across an old renaming](bugs/2027-01-10-repeat-across-old-renaming.md) started a second instance,
and [an event that a migration added](bugs/2027-01-10-added-event-takes-old-input.md) made an instance take the calls 1, 2, 2, 1.

## Options

| option | result |
|---|---|
| For one window, look for the id under the older version's message too | Rejected by argument. It needs the removed question in the shard, and most of the 167 lines of guesses: an id that the model derives may be another input's, and a stored write may be half of a call. A wrong guess loses a call. Each call would also depend on more shards. |
| Probe the old message with an empty publication | Rejected by argument. The probe takes the id that an older version's wait needs. |
| Let the new `connect` refuse that webhook for a window | Rejected by argument. The webhook is down for a day, and the old `connect` still doubles, since new nodes do not answer its questions. |
| Let the switch wait, and a restore refuse | Chosen. The old rules go on serving meanwhile, so nothing guesses, and no request pays. |

## The rules

`LastRedirection` replays the catalog's deployments and deletions. A change counts if it puts a webhook's route in force that was not, and the process has had another message, key or id on that webhook.
The hand-over of `millrace-v3` (b0d596c6) waits if there is any, and a restore refuses.
The file exists in both builds, because the new one runs no code before the switch. `--accept-old-repeats` overrides both, and as a variable it passes through the older programs.

It is stricter than the catalog's refusal in one way: it takes different conditions to overlap. The exact rule would put about 500 lines into a frozen release, to spare an operator one variable.
Only processes with several versions are parsed, in the background. The cost of that was not measured.

A migration that adds an event for a source which the instance has had is refused for the longest time to live and a dedup window after the shard's conversion. That goes for instances that start within a time to live of it too,
since those can take an unmarked message from the buffer.

## What failed

- **The waiting cluster said that it had version 4,** and was ready. One upgrade's script took that for the switch and failed. An operator would have upgraded `connect`, which then doubles. The status now shows 3 during this wait.
- **The catalog's version does not tell an old backup,** since it is raised before the wait. Having no settings does.

## No time ends the wait

The first form (930d367a) waited for the longest time to live and a dedup window, and then switched by itself. We took it that only a start without a message keeps its id longer, and listed that as a known issue.

`a46fcb10` promises more. Its guarantees say that ids are remembered "for as long as their instance is kept", and its page on connectors that "a repeated call is recognised even if a deployment has changed its message or its id".
It does so for messages too, by the table of kept ids. With a window of 15 s and no time to live, that release recognised the repeats of five kinds of start after 75 s, and two of those had a message.
That probe was meant as a control, and it overturned a finished fix that covered only starts without a message.

`late_repeat_across_old_change.py` changes four things: the id of a plain start, a plain start into a message, a start's message and a wait's message.
With a window of 5 s and `PAUSE=75`, version 3 recognised all four repeats. The first form then switched, and all four acted again. So they did after a restore.

| option | result |
|---|---|
| Add the retention to the wait | Rejected by argument. An active instance keeps its id without a limit. |
| Wait until the former versions have been deleted for a window | Rejected by argument. That release goes on asking while a deleted version has instances, which the catalog does not know. |
| Ask the shards whether any instance from before the change is kept | Rejected by argument. It puts a search of all shards into a frozen release, and one long instance would still hold the switch. |
| Wait for `--accept-old-repeats` after any such change | Chosen. It deletes the times to live, the clock and the window from the rule. Only the operator knows for how long senders repeat. |

The price is one variable and a restart, even for a change that is a year old. `switch_after_old_renaming.py` required the switch to come by itself, which is the fault, so the new script replaces it.

## A second reading of the hand-over's waits

- **A deployment could pass the test.** The confirmation is void if the catalog has changed since the test, but the catalog took deployments between the confirmation and its seal.
  It now answers none in that time, and their senders repeat them under the new rules. This was found by reading, and has a unit test in `millrace-v3`.
- **The status showed version 4 during the wait for clocks,** and for shards that are down, which invites the early upgrade of `connect`. It now shows 3 until the confirmation, whatever the reason.
  So `awaitsMoves` in the test of a shard without a quorum now reads the versions that the nodes know, from which the catalog's follows.
- **The log named the change whose ids lasted longest,** which need not be the last. An operator could so overlook the calls between the two. It now names the last.
- **The comparison of clocks has no fault that we found.** It counts a missing time as off. It compares the shard's lower bound, and the upper may be further ahead by the disagreement that version 3 allows, which can only delay that shard after the switch.

## What is left

- The old `connect` publishes unmarked messages for as long as it runs after the switch, and the refusal of migrations [now grows with that](bugs/2027-01-10-old-connect-doubles-input.md).
- That refusal reads the times to live of the instance's models and the target, and not of other versions.
- No node can be downgraded during the wait, as during the wait for a shard.
