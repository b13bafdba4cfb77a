# An earlier release's repeats run out before they can act twice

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
The hand-over of `millrace-v3` (930d367a) waits for the longest time to live and a dedup window after the last one. A restore applies the same test at the backup's time.
The file exists in both builds, because the new one runs no code before the switch. `--accept-old-repeats` overrides both, and as a variable it passes through the older programs.

It is stricter than the catalog's refusal in one way: it takes different conditions to overlap. The exact rule would put about 500 lines into a frozen release, to spare an operator one variable.
Only processes with several versions are parsed, in the background. The cost of that was not measured.

A migration that adds an event for a source which the instance has had is refused for the same time after the shard's conversion. That goes for instances that start within a time to live of it too,
since those can take an unmarked message from the buffer.

## What failed

- **The waiting cluster said that it had version 4,** and was ready. One upgrade's script took that for the switch and failed. An operator would have upgraded `connect`, which then doubles. The status now shows 3 during this wait.
- **The catalog's version does not tell an old backup,** since it is raised before the wait. Having no settings does.

## What is left

- A start without a message keeps its id for as long as its instance. The switch waits for a window only, so a later repeat across a change of that start's id or message acts again.
- The old `connect` publishes unmarked messages for as long as it runs after the switch, and the refusal of migrations does not grow with that.
- That refusal reads the times to live of the instance's models and the target, and not of other versions.
- No node can be downgraded during the wait, as during the wait for a shard.
