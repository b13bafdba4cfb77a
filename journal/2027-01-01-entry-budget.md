# One meter bounds a log entry

Date: 2027-01-01
Status: current

## The problem

Two requests, each within every limit, killed all three replicas of a shard, and again at each restart. One was a modification that activated a call
activity 1,000 times in an instance with 4 MB of variables. The other was a signal of 1 MB for 5,000 waits of one instance. Budgets existed, but each
covered one step or one batch. Nothing covered the loops around them, or the entry that packs thousands of commands.

Reading the shard for other loops whose length a client decides found more. The figures are for one entry before the change, with inputs small enough for a test.

| input | before | now |
|---|---|---|
| a modification or a start that activates 200 calls, with 1 MB of variables | 1,263 MB allocated | refused whole |
| a signal of 1 MB for 200 waits of one instance | 1,177 MB allocated | goes on in later entries, and its variables are journalled once in each |
| 120 parallel calls, and later in the same step a script that makes 500 kB | 64 MB stored | a call takes its variables when it is entered |
| a message of 1 MB that starts 60 processes, and likewise a signal | 574 MB allocated | goes on from a sweep |
| 200 costly starts in one entry | 438 MB allocated | the rest are repeated in later entries |
| a random mix of these, from the fuzz target | up to 5.9 GB allocated | under the test's bound of 400 MiB |
| sweeps of large instances; long messages in thousands of incidents; a call deep in nested scopes | found by reading | bounded too |

## The options

1. **Roll a command back when it passes a hard limit** (weighed on paper). It is the most general, but needs an undo log for the rows and for all that a shard
   holds in memory, and the main job would pay for that. It also has no answer for a signal or a timer, which nobody can be refused.
2. **Let the leader estimate costs, and cut entries smaller** (on paper). The cost depends on the instance's state, which is not known before the entry is applied.
3. **Keep the commands that do not fit in a queue of rows** (on paper). Their replies would have to outlive their entries, and the queue would need a bound of its own.
4. **Meter everything, put commands off, and let loops leave a row to go on from.** This won. Senders already repeat a command that is answered "not yet", and timers,
   signals, mail and sweeps already have durable cursors.

The meter wraps the store, so new code is charged without knowing it. Reads that fill a cache go round it, and an instance is charged as if it were never cached.
The randomized shard tests replay each log with other caches and restarts, and now compare the costs too. There are three budgets, because with one, costly
requests at the front of each entry would starve the timers behind them.

## What failed

- **Spreading the work was not enough.** With an output mapping on the catch event, the signal for 5,000 waits stayed under 620 MB of memory, and other timers
  were at most 0.7 s late. But it wrote 4.5 GB to three disks in 37 s. The variables are now lent to the mappings, and the same run ends at 336 MB of disk.
- **Letting a timer deliver what its instance is owed** would have used up each entry's budget before the timers behind it. This was seen on paper. Such timers are passed over instead.

## Results

On three nodes that share two cores, the modification is refused and memory peaks at 90 MB. The signal is acknowledged after 2.7 s, memory peaks at 275 MB, and
another process's timers are at most 0.3 s late.

`BenchmarkShipment` of the shard alone was 7%, 10%, 0% and 4% slower in four alternating pairs of runs on a busy machine, with the same number of allocations.
The meter's share of a whole node was not measured.

## What is left

- A budget is per entry, and not per process. Costly requests still delay other requests, and a model that really copies 1 MB for each of 5,000 items still writes 5 GB, slowly.
- Parsing a model is not charged, because whether it is cached differs between replicas. Only the limits on a deployment bound it.
- One unit of work can be large. Terminating an instance of 50,000 elements is one step. So is evaluating all the timer start events of one process.
- A repeat of a broadcast loads each instance that the broadcast started, and the end of a commit loads each instance whose hold it reviews. Both are charged, but neither is cut short.
