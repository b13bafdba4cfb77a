# An input's identity and route do not change

2027-01-10. Status: stands.

## The problem

Six known issues of `a46fcb10` had one cause. The cluster knows a repeat by a message's name, key and id, and a wait listens by a name and a key.
Deployments and migrations could change all of those, and `connect` [guessed what they had been](2027-01-09-connectors-across-changes.md). It published under former names
(aliases), let messages name each other (alternatives), and asked for former versions' writes (recall). Each independent check found cases that the guesses missed,
and for some no guess exists: once an id comes from a header, a repeat and a new call can be the same bytes.

## Options

| option | result |
|---|---|
| More guesses | Four landings did that, and the list grew to six. |
| Evaluate connectors in the engine | Rejected by argument. It stores every raw request, with its credentials. |
| Record each call at intake | Rejected by argument. It costs a commit, and still cannot identify a call whose id expression has changed. |
| Refuse the changes | Chosen. The prototype in ee605a33 added 362 lines and removed 765. |

## The rules

1. **Identity.** The catalog refuses a deployment or a deletion that changes a message's id, or a start's message or key, for one webhook id or topic. `acceptRepeats` overrides that.
2. **One id.** Where versions differ all the same, an input has the id of the newest version that takes it under that name and key.
3. **Route.** A migration may add or drop a message and key that a connector serves, but not replace one, keep a wait under another, or go to another process of the same source.
4. **Verdict.** An older version that finds a key but cannot map the input gets an incident, with the input in the journal.

## What failed, and wrong guesses

- **Routes were first compared source by source.** The random test found inputs taken twice within 100 seeds.
- **The prototype compared versions on the node.** Two deployments could race, and a deletion brought back an id unchecked. The catalog now compares digests.
  Parsing earlier releases' files in the catalog was weighed, but one may take half a second on its loop. The node sends their digests instead, which cannot race because no such version is added any more.
- **The prototype gave every version the newest one's id expression.** That doubled a Kafka batch in flight. By argument it also changed, at the upgrade, the id of an input that only an older version takes,
  and could give one id to all inputs of an older format, which loses them. So the id comes only from a version that takes the input.
  The price is that conditions and keys choose the id while versions differ in it, so the catalog guards those too for that time.
- **It compared sets of ids.** Two elements could then swap their conditions and move an input to the other id. Conditions are now in the digest where they choose among several.
- **It compared a target with every model that the instance had had.** An instance that had once moved to a renamed message could never be migrated again, and the old event could never be dropped.
  Earlier models now count only when a migration adds a route.
- **The advised way round doubled inputs.** With the old and the new event on one webhook, an instance took the calls 1, 2, 2, 1. So one mark [ties an input's messages together](bugs/2027-01-10-added-event-takes-input-again.md).
  The guess had been that refusals leave the shard nothing to know. The first form of that check failed 7 of 120 seeds, and the second 2 of 600, where a later version had the events of two earlier ones.
- **It stopped marking copies for other processes.** An instance that was migrated to a process with a connector took one event twice. The mark is back.
- **Refusing an input that is too large for the journal** was planned. That is [an older version stopping the latest](bugs/2027-01-09-old-mapping-keeps-record-bad.md) again, so it gets its incident without the input.
  Leaving out only known headers of credentials was weighed, but a proxy may add any. No header is kept.

## Waits that earlier releases migrated

Without aliases they would starve. Serving them by their former version's connector was weighed, but that ends when the webhook has moved or the version is deleted, and gives old variables.
So a sweep opens each anew, as an ordinary input, after the wait has taken what it was owed. The new wait counts from the migration, so nothing is lost while the sweep runs.

`migrated_wait_loses_its_route.py` takes such instances through a real upgrade. Of its first 14 cases, 10 took a call twice when the stored alternatives were ignored.
The messages of `41c8fb7b` have none, so the new wait passes over those, and a repeat does not renew them. Without that, one of four cases took a call twice.

If the new key cannot be evaluated, there is an incident. Keeping the old key's value was weighed, but that can be [somebody else's key](bugs/2027-01-09-alias-reaches-wrong-instance.md).

The `connect` of `a46fcb10` still asks its questions, and a node that ignored the field would store them as writes. Nodes refuse them, which that program takes for "not stored".

## What is left

- Sources are compared as the model spells them, so two spellings by different secrets are two sources.
- A deleted version with instances and another id does not make the catalog guard conditions and keys.

A renamed message, the order at an added event and seed 196 of the random test were left too. [The next entry](2027-01-10-where-an-input-goes.md) has those.

The [review of the tests](runs/2027-01-10-connector-tests.md) says what became of each that the prototype deleted.
