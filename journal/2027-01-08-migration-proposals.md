# Proposing a migration's mappings on the node

Date: 2027-01-08
Status: current

## The problem

The console chose a migration's mappings by its own copy of the rules: it mapped what an instance showed as active or
awaited. A migration needs more. In the browser, on `55b86ba7`, a saga lost its refund, a reminder that had fired was set
again, and an ad-hoc subprocess or a renamed join could not be migrated at all.

## Options

| option | verdict |
|---|---|
| Map every equal id in the browser. | Not built. An event that keeps its id but changes its type or owner makes the migration fail, so the browser would need `alike` and `carry` a second time. |
| Let a migration map equal ids by itself. | Not built. Leaving a timer unmapped is the documented way to restart it, here and in Camunda. |
| Ask the instance's shard. | Not built. The plan would be the shortest, but it goes stale when the instance moves, and does not serve a batch. |
| Ask any node, which looks at the two models alone. | Chosen. It sits beside the checks in `process`, shares their functions, and needs no shard. |

The choice has two costs. The plan names the whole model, and is stored in the journal of each migrated instance. The
dialog also asks about every event and compensation without a target, even one that this instance will never reach.

Two seeded tests cover 200 random models each. An unchanged model is mapped whole, and for a changed one the migration's
own checks refuse no proposed mapping of an element or an event.

`millrace migrate` still sends exactly the mappings that it is given, for the reason in the second row.
