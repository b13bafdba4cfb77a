# One FEEL, also in forms

2027-01-10. Status: stands.

## The problem

form-js evaluates with feelin. We had corrected its arithmetic by rewriting its syntax trees, and then mended its calls and filters
one by one. A check of a46fcb10 in a browser showed that this does not converge:

| expression | engine | the form stored |
|---|---|---|
| `(date(to) - date(from)).days * price` | 400 | 0 |
| `(time("17:30:00") - time("09:00:00")).hours` | 8 | 0 |
| `price + get or else(tip, 0)` | 105 | null |
| `date(d) = today()`, where `d` is today | true | false |
| `string(date(to) - date(from))` | "P33D" | "P1M3D" |
| ten functions, such as `trim` and `to json` | a value | null |

## The options

| | the engine as WebAssembly | the evaluation route |
|---|---|---|
| size of the committed bundle | 6,194,658 bytes more, or 1,703,374 with gzip, for a program that only compiles, evaluates and prints (Go 1.26.8, stripped) | `filling.js` goes from 692,810 to about 493,000 bytes |
| the repository | A new binary for each change to `model/feel`, which has had 32, in a repository of 26 MiB. A forgotten one is a second FEEL again. | nothing |
| content security policy | needs `wasm-unsafe-eval` | unchanged |
| a clerk's rights | unchanged | A clerk must be allowed the route. |
| `today()` | the browser's clock | the cluster's, as in a model |
| form-js wants each result at once | fits | does not fit |
| without the node | computes | says that it cannot |

We chose the route. Only the size of the WebAssembly was measured, and it was not wired into a form. On 2027-01-09 we had rejected the route
because of the clerk's rights and the requests for each key. The first was a wrong guess: the route reads nothing that is stored, has the budget of any
evaluation, and takes turns with other local reads. The second is small, because only expressions that name a changed value are sent, and keys that come during a
round share the next.

A synchronous XMLHttpRequest would have fitted form-js with the least code. It was not built, because it has no timeout on a page's thread,
so a slow node would freeze the tab, and it cannot renew a session.

## How it works

Answers are kept by expression and values. A round draws the form, which makes form-js ask for every expression, gives the computed fields the
answers that have come, and fetches the rest. Rounds go on until one asks and changes nothing. A completion runs them with the `presubmit` fields and the validation,
and reads the form's data in the same turn of the event loop as the last round ends, so no evaluation can be under way.

Four things needed care.

- **Options.** A select field drops a value that is not among its options, so an empty list for a missing answer would erase a stored value. So would
  options computed from half of a chain of fields. A field therefore gets new options only after a quiet round, and before its first gets something that is not a list.
- **A field that names itself** would count once for each round. It sees the task's value instead.
- **Each computed field has answers of its own.** At first the items of a list shared one for `uuid()`, and so got the same id.
- **The form's library is a bundle of its own.** The first draft imported the API's module there, which would have given it a second session, and two
  renewals of a refresh token that is good only once. The page hands it the function that asks.

The names that an expression reads are found by splitting it into words, which can only find too many. The engine knows them exactly, but telling would cost a round trip
before the first evaluation. The same names decide which variables a completion expects to be unchanged. Expecting all variables was rejected, because a
counter on a parallel branch would then keep a form from ever being completed. Templates do not count, for the same reason.

## What it costs

Results pass through JSON, so a date in a template's loop is text. Names with spaces need backticks, as in models. Two old tests relied on those, and were changed.
A list of n items with m expressions each makes n × m requests when it opens, four at a time. With 200 items and three expressions each, that was 1,120 requests, as some
were asked again once their item's computed field had its value. On one machine the form opened in 2.5 s, and a change took 9 requests and 0.6 s. A route for several expressions would mend that if it matters.
