# A deployment does not change where an input goes

2027-01-10. Status: stands.

## The problem

[Fixing identities and routes](2027-01-10-fixed-identity-and-route.md) left the messages and keys of waits free. An instance took a call under the message `scan`, a
deployment renamed that, and the sender repeated the call. The repeat was new under the new name, and [a second instance took it](bugs/2027-01-10-repeat-reaches-second-instance.md).
`a46fcb10` had prevented that by asking for the former versions' writes. Seven kinds of change did it: a renaming, another key, a second event, a new start,
two conditions that change sides, and a renaming in two steps, by conditions or by way of a version without the connector.

## Options

| option | result |
|---|---|
| Ask for the former writes again | Rejected by argument. It is the guessing that had just been removed, and needs deleted versions for a whole dedup window. |
| Send the oldest version's message first, and stop if that is a repeat | Rejected by argument. A half-stored call would never be completed, and a deleted version sends nothing. |
| Refuse any change to a source's set of messages and keys, as for starts | Rejected by argument. It refuses a new event for a new type of record, which is the commonest change to a model that reads a topic. |
| Refuse unless the conditions show that no input moves | Chosen. |

## The rule

A *destination* is a source, an address (the message and the input's key expression, or a plain start) and a condition. A deployment or a deletion
that brings a new destination into force is refused if that may get an input which some version sends to another address, and not to this one.

Two conditions are disjoint if they require different literals of one variable. `feel.Requirements` reads that from `=`, `!=`, `in`, `and` and `or`, and the catalog
compares digests. Anything else counts as overlapping, so `n > 1` beside `n < 0` needs `acceptRepeats`. The comparison is quadratic, and stops with a refusal after four million steps.
Two versions of 1,000 events that differ in 100 pass, and 1,000 new events beside those do not.

- **The first form refused two events that changed one condition together,** and the deletion that undid it. An input that has gone to both addresses moves nowhere, so that is free now.
- **Comparing only with the newest version** is not enough. An older one still gets the inputs that the newest rejects, so widening a condition after a renaming moves those.
- **A deleted version must count,** or deleting it would be a way round. It must not count for ever, so it stops when a later deployment accepts repeats.

With `acceptRepeats`, each version's instances get their own message of a new input, as in `a46fcb10`. Two instances of different versions that wait for the same parcel then both take it.

## An event that a migration adds

It takes buffered inputs although its instance has taken later ones under another name. That is neither a double nor a broken order: order is promised within one name and key,
and a buffered message is owed to a wait that opens in its time to live. `TestAWaitThatOpensLateTakesBufferedInputsHoweverItCameAbout` gets the order 2, 1, 3 in three ways:
by a migration, by the next step of an unchanged model, and with messages from the API and no connector at all. Declining those inputs would lose acknowledged calls that no wait has had.

The random test had skipped its check of order in two thirds of its seeds, wholly or after a second event. It now checks each element's order in all of them.
The first form took it that an event with the condition `false` gets nothing, and 3 of 1,500 seeds failed. In one it rightly got a call from before its version, by its id. The other two were [a bug](bugs/2027-01-10-added-event-takes-other-webhook.md).

## Seed 196

One webhook had stored an event under its message id, and the instance had declined that and taken a later one. After a migration, a second webhook brought the same id, and the instance did not get it.
The engine is right. The id makes both calls one message, which is still buffered and goes to the next instance, and this one may not go back behind what it has taken.
A copy for the second webhook was weighed, but the first message also stands for later versions, so two instances of one version would take the event.
The test's model now knows that case, and `TestAMessageIDThatAnInstanceHasOvertakenIsLeftToTheNext` shows the same outcome with one webhook and with two.

## The dedup window

`connect` trusted its own flag, 24 hours by default, and [repeated records whose ids a cluster with a shorter window had forgotten](bugs/2027-01-10-connect-ignores-dedup-window.md).
Reading the present setting is not enough, because an id keeps the window of the time at which it was stored. Noting the window with the batch was weighed, but misses one
that is lowered and raised again. So the inventory, which is read before each batch anyway, has the present window, the shortest so far and the time of the last change.

## What is left

A renaming that `a46fcb10` has deployed cannot be refused any more, so [the upgrade waits until an operator says that its repeats are over](2027-01-10-old-repeats-run-out.md).
