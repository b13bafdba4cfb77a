# Suspending instances and processes

Date: 2027-01-01
Status: current

## The problem

An operator who found a model calling a wrong address could only cancel its instances or stop every worker. Neither can be undone for one process.

## What happens to an input

The options were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| Refuse it. | A job's result can be refused, because its worker is still there. A signal or a child's result has been acknowledged already, and has nobody to go back to. |
| Buffer it beside the instance. | That is a second queue, with its own limits, splits and backups. Two messages could be promised to one wait. |
| **Record it, and stop the token in front of the next element.** | Chosen. A step that exceeds its budget already stops in this way, so the state, the journal and the simulation knew it. |

So the promises about messages and signals hold without an exception for suspension. The price is a difference from Camunda, which [the guide](../docs/repairs.md#suspending) states.

## Jobs and timers

Leaving their rows in place and passing over them would make each poll cost as much as there are suspended instances ahead of it, which is unbounded. So a suspension deletes the rows, and a resumption writes them again
from the instance's waits. A lease goes on meanwhile, or a quick resumption would give one job to two workers.

## A whole process

A flag on the definition alone would be checked at every step, and would leave the rows in the queues. Instead the flag only decides how a new instance is born, and a [batch operation](2027-01-01-batch-operations.md)
suspends the older ones within its budget. The flag reaches the shards in the rollout that start events use, and the operation begins after that, so no instance falls between the two.
