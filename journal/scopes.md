# Scopes, wide instances and migration

Date: 2027-01-01
Status: current, and extended by [the entry budget](2027-01-01-entry-budget.md)

Subprocesses make an instance's tokens a tree, and a multi-instance makes it up to 50,000 wide. A step still
has to cost what it did, and end soon. Only the index below was built both ways; the rest was weighed on paper.

All times are from a machine that others were using, so only the large differences mean anything.

## Finding a token

A job's result found its token by searching, and every step copied the list of waits to tell the shard what
had changed. Now the fold notes the waits that it closes, counters answer "has it an incident" and "does it wait
for a signal", and an instance with more than 16 tokens builds an index of their keys. The index is not stored, and
nothing is removed from it: once it is mostly stale it is dropped.

`BenchmarkItemOfAMultiInstance` completes the items in random order through a shard, and includes their beginning.
Two runs each:

| items | searching | with the index |
|---|---|---|
| 100 | 13, 17 µs | 15, 17 µs |
| 1,000 | 20, 24 µs | 14, 17 µs |
| 10,000 | 72, 74 µs | 19, 20 µs |

Tokens and waits stay in sorted slices, whose gaps are closed from the nearer end. A tree would scale further, but
would cost the usual instance, which has one token.

The larger tokens at first made folding a shipment 10% slower (2.13 µs against 1.93, the best of eight). Looking at the
newest token and wait before searching won that back (1.85 against 1.91).

## Beginning 10,000 items

A body has one item on its way at a time, in the same queue as all other tokens between elements. So the rule that
cuts any step short after about 1,000 elements covers it too, with no state of its own, and a boundary event can
interrupt a body that has half begun. Compensation invokes its handlers in the same way, from counts, so a loop
that ran a million times leaves one number behind.

A window of a few hundred items would have kept instances small. But items that wait for messages or for each
other would then behave differently from Camunda's. The window exists only where the alternative is an incident: above
nine tenths of an instance's limits.

Camunda's output collection is a variable that is written for each item, which would put 10,000 lists of 10,000 results in the
journal. Here each result is journalled once, and the list is put together only when something reads it.

## Ending them

Termination is not spread over steps. Between two halves, the tokens that were left could take a message or a job's
result, so every kind of wait would need a third state, in the mailboxes of other shards too. Instead the limit on an
instance bounds it. Cancelling 10,000 subprocesses that each wait for a signal took one commit of 16 to 25 ms.

A signal to all those items is one commit as well, since nothing may overtake it. At first that searched all waits
for each delivery. It now walks them once, and after a batch of work only records the rest, leaving what follows to
later steps: 70 ms.

## Refusing half-way

A modification or a migration can turn out wrong late, when a boundary event's expression fails in a scope that
it has just made. A check in advance would have had to repeat the whole change on an imagined state. So the
change is run on a copy first, made through a snapshot, and then for real. That costs the instance's size,
for requests that people make by hand.

## One journal, two models

Events name elements by their index in the model. Rewriting the journal at a migration would break "an entry never
changes", so the migration is an event that switches the decoder's model, and the instance remembers at which versions. Its
mappings are stored by id, as they were given. The fold applies them and checks none of the rules, which are so free to change.
