# The settings that delete data belong to the cluster

## The problem

A check of `a46fcb10` restarted one node of three with a shorter `--retention`, as happens when the flag is forgotten in a cluster
that keeps more than 7 days. The shards that it led [deleted 27 to 34 of 90 journals](bugs/2027-01-10-one-node-shortens-retention.md).
A reading of all flags found three that delete: `--retention`, `--dedup-window` and `--backup-keep`. `--backup-every` and
`--replace-after` also depend on which node acts, but delete nothing, and stay flags.

## Options

These were argued, and only the last was built.

| option | why not |
|---|---|
| Keep out a node that disagrees | A forgotten flag then costs a replica, and a change needs all nodes stopped. |
| Go by the longest flag of all members | It needs no command, but a rolling restart with a forgotten flag still deletes once the last node is through. |
| Let a longer flag raise the value, and only a command lower it | The next restart would undo the command. |
| The catalog has the values, and a command changes them | Chosen. |

The price is that a changed flag no longer does anything, even a longer one. `millrace status` and the log say so, and the changelog has the step.
A flag that is left out agrees with any cluster, or every node would be named for ever after the first change.

## The rules

| when | what holds | why |
|---|---|---|
| founding | The longest of the founders' values, with the default for a missing flag. | It does not depend on who founds, and one wrong flag deletes nothing. |
| upgrade | The catalog's first term logs the longest values of the flags that the members have listed, except those of nodes that were drained and have left. | Any of the others may have led a shard. It is logged, and not worked out on each read, or later restarts would lower it. |
| restore | The longer of the backup's and the founders' values. An older backup has its members' flags. | A restore with default flags would otherwise delete what it had just loaded. |
| change | It goes to the shards with the start events, and is acknowledged when all have logged it. | That path had the retries and the waiting already. |
| stale leader | A shard ignores settings with an earlier stamp than its own. | Each term still begins with the leader's cached values, which a new shard needs. |
| catalog down | Shards go on by their logged values. Points are pruned only after the catalog has confirmed the cache. | No request depends on the catalog. |
| a loss in the catalog | The new era stamps the surviving values anew. | Otherwise shards would keep a value that nobody can see. An accepted loss can so undo a change. |

The command takes `retention=720h` as an argument. With a flag, the node's `MILLRACE_RETENTION` in the same environment would have joined any change unasked.

We upgraded three real nodes from `a46fcb10`, restarting them with `--retention 2160h --backup-keep 0`, `--retention 3s` and `--dedup-window 48h`.
The cluster began with 2160h, 48h and for ever, `millrace status` named the second node, and all 60 instances that then ended were kept.

## What a new value reaches

Deletions are scheduled when a thing is stored. A user who raises the retention expects that nothing more is deleted, so the sweep of
a journal now compares its end with the present value, and waits longer if need be. The sweeps of request ids and of the feed do not
have the time at which their rows were stored, so those keep the value of that time, as they did before. A shorter value does not search for what is already scheduled.
