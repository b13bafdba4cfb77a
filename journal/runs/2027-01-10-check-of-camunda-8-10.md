# A check of Camunda 8.10's features

Real node processes of 5bf6f507, unchanged, were driven over REST by short scripts. The simulation's seed was 1.

## Found and mended

**One model sent everybody's searches to all shards.** After any call with its own `businessId`, a search by business id in another
tenant asked 12 shards of 12. A definition now lists the processes that it calls. For each tenant, the catalog follows the calls that
give an id, and then those that hand it down. A search goes wide only if its filter and its token allow one of those processes.
A computed `processId` on the way stands for the whole tenant, and so does a version from an earlier release, whose calls are not listed.

**Data could ask for a secret.** With the input `=if internal then camunda.secrets.A else note`, a start whose `note` was
`camunda.secrets.A` gave the worker the value. So did `=note + camunda.secrets.A`, in the note's place. The gateway replaces by text.
Looking for the placeholder in the variables would miss one that is joined from two. So such a mapping is evaluated again with masked
secrets, and a placeholder that is still there gives an incident. That also refuses a mapping that takes one secret both directly and from an earlier mapping.

Each has a test that fails without its fix.

## What held

- **Cluster variables and secrets** went through a rolling upgrade from version 3, and a growth from 3 to 6 nodes that split every shard.
  Meanwhile 680 jobs each had the latest of 85 acknowledged changes, and their secret. With two of the catalog's three nodes killed, 24 starts of 24
  ran with both, while reading or changing a variable got 503. A restore on three nodes had the values of the backup's time, for both tenants.
- **No value of a secret** was in a journal, the feed, a search, an incident or the metrics. A plain `grep` found none in the debug logs, the data or a backup,
  which says little about compressed blocks. A tenant got neither another's secret nor a file outside its folder. No other mapping or listener got one.
- **Cancel listeners** ran when an instance was suspended before or after its cancellation, once it was resumed. After a migration the target's ran.
  A migration or a modification was refused while they ran. After a batch cancellation and a kill, 60 instances gave 60 jobs, and all ended.
  The batch counts an instance that was terminating already as a failure.

## Two changed tests

- `endAll` skips listeners only where the journal has `INSTANCE_TERMINATING` and nothing else is waited for. It is as strict as before.
- The test of empty pages still covers every route that it did. No test has the two new searches with a shard missing. In the outage above, both gave 503
  where they could not answer, and never an empty page.

## Failed runs

All were the scripts' faults: an id used twice in a model, no `millrace-v3` beside the program, and a wrong member of the layout.

## Leads

- A node that has not yet heard of a deployment routes by the calls that it knows, so it may miss a new named child without saying so.
  That was so before, for a cluster's first such call. Now it is so for each process that first comes below one. It was read, and not reproduced. [It has been ended since](../2027-01-10-business-ids-of-children.md).
- A secret that names a folder puts the node's path into the incident. That has been ended since, for every error of the file.
- Whoever may set a task's local variables can still move the placeholder within that input.
- `millrace export`, gRPC and streamed jobs were not tried.
