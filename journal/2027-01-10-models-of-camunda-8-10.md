# The models of Camunda 8.10

**The problem.** Of ten small models, one for each recent addition to Camunda's modelling, nine were refused. Job priorities
then mended two. The meanings here come from Camunda's manual and its OpenAPI documents.

## What each feature does with the rest of the system

This table was written before the code.

| | cancel listener | `beforeAll` listener | a child's business id, a computed version tag, `camunda.processInstance` | cluster variables | secrets |
|---|---|---|---|---|---|
| suspension | its job waits, like a `canceling` listener's | its job waits | nothing | tokens move on, and read the present value | no job is handed out, so none is read |
| migration | refused while they run | as a start listener | nothing is evaluated again | nothing is evaluated again | the job's present element says where one may go |
| split | in the journal | in the journal | in the journal or the call's envelope | both successors keep the rows | the shard has only names |
| failover | in the journal | in the journal | the same | in the shard's log, so a new leader needs no catalog | each node reads its own folder |
| restore | in the journal | in the journal | the same | the catalog's values replace the shards' | no backup has one, so the operator provides the folder |
| erasure | the instance is active until the last has run | nothing | a child goes with its parent, whatever its id | copies go with the instance, and the variable stays | only the name was ever stored |
| tenant | the job type is in the instance's tenant | the same | the decision is looked up in the tenant | a tenant sees its own and the global ones | a tenant has a subfolder, and sees no other |

## Decisions

**Which token has a cancel listener's job.** The process has no token that can hold a job, and by then all others have ended.

- Giving the root a job would change the snapshots, the pages and every place that takes a wait of the root for a pause.
- Placing the start event again would count it twice in the statistics.
- Chosen: a model with such listeners gets one more element, which is not drawn and comes last in the numbering. Its token is
  terminating from its birth, so retries, incidents and `skipListeners` need nothing new. Other models do not have it.

**`beforeAll`** is stored as a start listener of the multi-instance body, and only shown under its own name. No new state was needed.

**Cluster variables.** Replicas must agree, and their nodes may each know another version of the catalog.

- A look-up as for a decision's binding would make every expression a possible wait.
- Putting them into the settings in `Meta` would rewrite them with each commit.
- Chosen: they are among the process settings, which every shard logs and keeps in one row. Rollouts, splits and restores
  handle that row already. The price is that a change waits for all shards, and that the sizes are bounded.

The context `camunda` is built only when an expression reads that name and finds no variable, so other models pay one comparison
for a missing variable. It has only the members that the expression names. A decision is evaluated again to explain it, so its event
keeps the cluster variables that it was given, if it has read `camunda`.

**Secrets.** A shard sees only the placeholder. The model says which inputs may have which secrets, so a variable that spells a
placeholder gets nothing elsewhere. Resolving on the shard's leader was rejected, since the value would travel between nodes.
Camunda also resolves references inside a context. That needs their positions in the syntax tree, so it is refused, and a dotted target does the same.

**A wrong guess.** A child's own business id seemed to need only the call's envelope. But a search by business id asked the other
shards only if the id's home had a root with calls, so it missed such children. The catalog now knows whether any model
names its children. From then on, such a search asks all shards unless it excludes children. That held for all tenants,
until [a check](runs/2027-01-10-check-of-camunda-8-10.md) narrowed it to the processes that such a call can reach. In the end a child's own id [was left out](2027-01-10-business-ids-of-children.md).

**Not from the documents.** The manual's page on call activities was not at hand for 8.10. That null gives a child no business id, that
a list gives an incident, and that a `beforeAll` listener's variables are local, follow the neighbouring features.
The manual gives the two new events no number in gRPC, so they are sent as `UNSPECIFIED`.

**Wait states** are read from one instance, so the search needs its key. One across instances would need an index term for each type of wait.

**A near miss.** A new era of the catalog copies the process settings field by field, and at first dropped the cluster variables. A test now covers that.
