# A check of the quarantine, and of the fixes for partitions and outages

An independent check of c7dc74d8, f82ca1a1, 4fbdd480, 638ba0a0, a3824be2, 64da0e1e and 85acfccd, on real processes. Panics came from a build that sets `process.Planted`.

## Found and mended

Each was caused by one of those commits.

- [A quarantine undid confirmed completions](../bugs/2027-01-10-quarantine-rewrites-answers.md) after a restart with a build that has a bug.
- [A webhook took its replaced password](../bugs/2027-01-10-cut-off-node-gives-old-login.md) during a partition.
- [A node with one link left had five healthy nodes given up](../bugs/2027-01-10-lonely-node-gives-up-others.md).

## What held

- **Quarantine.** About 4,300 instances of ten models ran into panics: messages, results, multi-instances, children, event subprocesses and suspended instances. They ran on one node, and on three with kills, pauses,
  or two joins beside backups. After a rolling change to the mended build and a batch that resolved the incidents, all completed, each job came once, and the orders had ended. A process without the bug got no incident.
  The variables of event subprocesses were checked only on one node and with pauses. [The design's entry](../2027-01-10-quarantine.md) says how long a loaded shard stood.
- **Partitions.** With 48 nodes cut into 12 and 36, none of 1,559 requests for shards on the same side failed.
- **Dead nodes.** A cell or a node that was wholly cut off gave nobody up. The three cases that first showed those bugs held, also after the fix above.
- **A child's incident.** The parent showed 30 of 30 at once. With its shard down, the requests were answered in 0.53 s at most, and it caught up afterwards.
- **Connectors.** With two of the catalog's nodes killed, three copies of `connect` took 249 calls and their repeats once each, by the newest version. The replaced password and a deleted version were refused,
  also through a node that had been down for the deployment.

## Verdicts

- `TestAPanicHaltsOneShardUntilItsCauseIsSetAside` had to change, since its request is now refused without an operator when all replicas are up. It asserts all that it did, with two replicas in its first half
  and three in its second. `TestARequestThatPanicsOutsideAnyStepIsNotRun` covers the case that it gave up.
- 85acfccd makes a promise weaker. A webhook's newest login, and a record's effect at every element, were unconditional, and now have the exception of `unreachedNodes`. P9 gains by it, and its journal entry shows
  that one of them must give way. A node that is only cut off, together with a neighbour, also "finds the catalog down".

## Leads

- A mended build that replays its log passes a quarantined entry before it has seen the order, panics at the order, and replays again. That healed each time. If a checkpoint falls between the two entries, the replica
  halts and needs an empty data folder, which one node alone cannot afford. That was read and not shown.
- A node that still leads a group, but hears few others, has its healthy neighbours given up, and they join again. One that was deaf to all but one node had four given up. The rule before a3824be2 allows that too.
- After three panics, a version's healthy instances are stopped too, as documented.
- Not tried: tenants, restoring a backup that holds a quarantine, Kafka, panics outside `Planted`, and a direct comparison of the replicas' rows. 638ba0a0 was only read.
