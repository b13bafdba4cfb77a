# FEEL inside a replicated state machine

Date: 2027-01-01
Status: current

Every replica evaluates the same expression and must get the same value or the same error, in
bounded time. We wrote our own evaluator: a parser that never backtracks, and a compiler to closures.

## What would have made replicas disagree

- **Zone rules.** `time.LoadLocation` prefers the host's files even with `time/tzdata` imported. We
  embed `zoneinfo.zip` (IANA 2025c, 408 KB) and load from that alone. `time.Date` leaves skipped and
  repeated hours unspecified, so we resolve them ourselves, as Java does.
- **Floating point.** apd's `Ln` and `Exp` steer by `math.Log` and `math.Log10`. Ours are decimal
  series of fixed length. 10,000 random cases of `log`, `exp`, `sqrt`, `**`, `*`, `/` and `-` matched
  Python's `decimal` in all 34 digits.
- **Sorting.** With a comparator from the model, the steps spent depend on the algorithm, so we keep
  a merge sort of our own.
- **Still open:** the zone file, the limits and step prices, and Go's Unicode tables and pattern
  syntax belong to a release. A release that changes one can disagree with the one before it during a
  rolling upgrade, for expressions that touch the change.

## Budgets

An evaluation has 200,000 steps, 16 MiB of text and 256 levels of depth; source has 64 KiB and 500
levels. We ran every example, and two dozen hostile ones, in a loop until the budget ended it. With
the first budgets, 1,000,000 steps and 32 MiB, the slowest took 192 ms: too long a pause for a shard.
Now the median of 496 takes 6 ms, and the slowest 39 ms, but for one that doubles a JSON text (40 and
67 ms in two runs). The price is that a loop covers about 10,000 items instead of 50,000.

An evaluation reports the steps it used, and the instance's step is charged for them. At first it
guessed from the source whether an expression could loop, which overcharged every list literal and
undercharged a real loop many times over.

Two cases needed more than a counter:

- `for i in 1..99 return partial` is small in memory and 2^99 items to whoever walks it. Every walk
  is charged, and so is the result before it is returned.
- Go's patterns match in linear time, but finding all matches of `a*b|a` is quadratic. Charging that
  worst case in advance would refuse an ordinary `split`. We feed the matcher through a reader that
  charges for each character instead.

## Speed

Measured on a shared machine, including the look-up and parsing of the variable's JSON:

| Expression | ns | Allocations |
|---|---|---|
| `customsRef` | 145 | 2 |
| `duration(hold)` | 229 | 3 |
| `"port-closed-" + port` | 242 | 4 |
| `date and time(releaseAt)` | 309 | 3 |

The aim was 100 to 200 ns, and three of the four miss it. The allocator takes 40% of the profile and the
rest is flat. Each allocation copies a string or boxes a value, and `Value` as an interface was worth
more to us than the difference. Patterns are compiled once per evaluation, about 9 µs for a small one.

## Against Camunda's library

A first comparison with `feel-engine` 1.21.0, of 430 examples by hand, changed three things: `string()` keeps
trailing zeros, positions past the end of a list are not errors, and JSON writes durations in hours (`PT49H`).

`make test-feel` now does it in 20 s, with 76,000 questions: the examples, every operator and unary test on every pair
of some fifty operands, and 400 random calls of each signature. At first 2,875 of 75,045 answers differed. We mended whatever
the library answers usefully:

- `decimal` takes a rounding mode, and six functions take the library's names for their parameters.
- `concatenate` and `union` of one list of lists join those.
- A local date and time that is given a zone keeps its clock, and is neither equal nor unequal to one with a zone.
- Unknown flags of a pattern are passed over. `upper case("ß")` is `"SS"`.
- Null does not pass a range whose bounds are missing.

The documents do not say that a cell which is a true condition passes any input. Asking the library showed it.

About 1,700 answers still differ, nearly half of them where it fails and we give null, and most others for arguments that make
no sense. [The list](../internal/model/feel/testdata/oracle/differences) has a pattern and a reason for each kind. We did not
copy what looks like a mistake: `PT2H * 0.125` is zero there, and `not(true)` passes nothing.

`uuid()` and `random number()` were at first refused, but models use them for correlation keys. They are now a hash of the
instance, its version, the step's work so far and the time.
