# Connectors and exports across changes

2027-01-09. Status: stands, except that [refusals](2027-01-10-fixed-identity-and-route.md) have replaced its rules for migrated waits and changed ids.

The independent check of 41c8fb7b showed that connectors and exports survived crashes, and failed at changes: new versions,
migrations, tenants, tokens and restores. Each had guessed at something that it could not know.

## An input is judged by all versions, as read after it arrived

A batch of records or a webhook call waits for a read of the catalog that began after it. Those that wait together share a
read, and a digest keeps that to one short request. It lists deleted versions too.

The census of the shards used to decide which waits get messages. Two other ways were weighed, and neither was built:

- A census for each input is exact only up to the lag of the views, and makes each record depend on every shard.
- Serving every version for good keeps old topics consumed, and old webhook ids open with their laxer logins.

So the census now decides only which topics and ids are served. Within those, a version without instances gets its messages
anyway, and nobody else can take them. The costs are a round trip to the catalog for each batch or call, no intake while the
catalog is down, and one more stored message for each old version whose message differs, until it is deleted.

`BenchmarkKafkaConsumer` ran twice on each build in turn, with 200,000 records, on four cores of a busy machine. With distinct keys,
41c8fb7b took 40,900 and 32,100 records a second, and d53d99f6 took 26,500 and 31,200. With uneven keys it was 18,300 and 22,400
against 22,200 and 19,600. That is too noisy for a figure, and the engine changed in between too. Webhooks were not measured.

## A message names its receivers

A name and a key take a message to every element that waits for them. Merging the variables of all elements would have
passed the reported case, and been wrong as soon as two versions map one name differently. A filter in the mailbox would have
needed the element and the version in each subscription, and a migration changes both.

So the receivers travel with the variables, and the instance decides. It declines a message that is not for its element, and the
mailbox treats it as having overtaken that one. Where versions differ in name, key or id, each copy names the others, and an instance that
takes one keeps a small row, so that it takes no other after a migration.

At first a receiver was an element's id from some version on, and an element that was not named took the message like any other.
The independent check of 7f921593 showed that this lets in whatever the sender does not know: other webhook ids, topics, groups and
later versions. Now every connector's message has receivers, and an element with a connector takes only one that names it. A
receiver names a connector by a digest of its properties. Equal properties give an equal verdict, so the version, the
element's id and migrations need no rules of their own. Ranges of versions were weighed, but lose what is buffered for a renamed element.

Two rules remain beside that. A version that the sender could not know gets what was buffered for the same element's id. And a wait that has
kept an old name or key through a migration gets that message, by its present condition and variables.
The cost is about 50 bytes in each message, and decoding them for each offer.

## One rule

Each check found new bugs where connectors or versions share a message, so the cases were put under one rule.

- **A wait gets an input as if its present version were the only one.** That version's connector gives the verdict and the variables, also to
  the waits of its model that have no connector. The input is published under every name that such a wait can have kept through a migration, as far as its key is known.
- **An instance takes one of an input's messages for each element,** in whatever versions.
- **A write is a repeat if its name, key and id are stored, and that message has reached the process, has come from the same
  webhook or topic, or can reach all that the write is for.** Otherwise it gets a copy.
- **What a version cannot get is a problem that is reported.**

`TestAnInstanceTakesOnceWhatItsConnectorAccepts` holds random deployments, migrations, calls and repeats against the first three. Its first form failed 14 of its 24 seeds at 954f2048.

## A repeat is planned as its first attempt was

The note beside an offset names the versions that were the latest. A repeat makes those writes first, and adds those for later
versions only if the first attempt turns out not to have been stored. A start names its version, because the records
behind it in the batch know no later one.

## An export's row knows its commit

Times and journals cannot tell a lost event from one whose instance has expired. The feed can, because a shard records the last
commit that it kept. Each page also says which tenants and processes it covered.

## What is left

- Two groups on one topic share the id of a message that both have. The first to come used to decide for the waits of both, and now does so [only within one process](bugs/2027-01-09-later-element-takes-shared-message.md).
- A wait is not owed what was planned, under another name, before its version was deployed.
- The first rule for renamed elements asked whether an element had a namesake in another version. The seeded test showed at once that this doubles a record with three versions.
