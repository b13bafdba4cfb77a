# Java's patterns, on Go's matcher

## The problem

FEEL's patterns went to Go's `regexp` unchanged, and any error became null. A check of a46fcb10 chose 47 patterns to probe the two
dialects, and 33 differed from Camunda's library. Most gave null: counts over 1,000, `\p{Alpha}`, `\h`, `\R`, `${name}` and all
look-around. Some gave another answer: `[a-z&&[^aeiou]]`, and `$` or `.` beside a line end.

A matcher here has two duties that most lack. It must stop at the same point on every replica, and it must report its work, because
a shard's meter is charged for it.

## Options

| option | why not, or why |
|---|---|
| dlclark/regexp2 2.21.0, a backtracking library | It has look-around and back-references. But its only limits are a timeout by the wall clock and the size of its stack, and it has no hook in its loop. Metering it means keeping a fork of 59,000 lines. It was read, and not run. |
| regexp2, after a static bound on its work | The bound for `^([a-z0-9]{1,63}\.){1,127}[a-z]{2,63}$` is exponential unless the analysis proves that no turn can be given back. It would also rest on the library's optimisations never doing more than a naive matcher. Not built. |
| A backtracking matcher of our own | It could be exact and metered. But it would be one more engine to keep, and `^(a+)+b` on 5,000 letters, which is false today, would become an incident. Not built. |
| Go's `regexp`, with only the syntax translated | That leaves out look-around, which password rules need, and Java's `$`, which is a look-ahead in disguise. |
| **Go's `regexp`, with assertions as markers in the input** | Chosen. |

## How it works

A parser reads Java's syntax into sets of code points and assertions. The matcher already got its text from a reader, which charges
for each character. That reader now also computes the assertions at each position, and gives them as surrogates, which no text has.
An assertion in the pattern consumes one such marker. There are as many markers at a position as one match can pass assertions there.
A look-around is a program of its own, and a look-behind is written backwards.

Three things keep the usual patterns cheap:

- Where Go's own `^`, `$` and `\b` mean the same in the text at hand, there are no markers.
- Look-aheads behind a leading `^` are tested once. At every position, a password rule would be quadratic.
- A count that the text is too short to reach is compiled as `+`. Go makes a copy of the body for each turn, so `.{1,2000}` would cost
  250 steps a character even if Go allowed it. A text that is longer than an anchored pattern's longest match is refused by its length.

## What the comparison with Java found

`make test-feel` asks `java.util.regex` 300,000 generated questions, and compares all matches and groups. The first run had 153
differences. Each kind became an error, since copying it would mean copying an accident:

- Java refuses a look-behind that repeats a group with choices, although its length is bounded.
- `[a&&[b]c&&d]` is not read from left to right.
- A group inside a repeated group of a fixed form can keep the text of a failed attempt, even of an earlier match. The first guess
  was that only a variable count does so. Seeds 3 and 4 showed it for `((\w)){2}` too, and seed 7 for `((a)+){2}`.

Seeds 1 to 20 now show no difference. Seed 5 first kept Java busy for ten minutes on a text of a few dozen letters, so its reads are now counted.

Loops whose body can match nothing were foreseen, and are restricted likewise. With seed 1, about 203,000 answers are the same, 45,000
are errors in both, 16,000 come only from `matches`, and 35,000 are not supported. The generator favours odd forms, such as
possessive quantifiers on groups.

Two guesses were wrong. Camunda's flag `i` does not include Unicode's cases, so `matches("Ä", "ä", "i")` is false there, and now here.
And its library reads `+02` only as a zone's name, not inside a date and time. We read both, since PostgreSQL prints that form.

## Cost

Twenty-five patterns that were written to be slow took at most 77 ns for each step charged, where the budget assumes 100, and at most 16 ms.

| pattern, on a short text | steps | time, with compiling |
|---|---|---|
| `^C-\d+$` | 427 | 9 µs |
| `^(?=.*[A-Z])(?=.*\d).{8,}$` | 1,238 | 22 µs |
| `^[\p{L} ]{1,100}$` | 4,996 | 120 µs |

## Limits

- Back-references and atomic groups are errors. So is a pattern that Java refuses, where Camunda gives null: a caller could not tell
  that null from a missing feature.
- A constant pattern gets a warning and no refusal, because it may be on a path that a working model never takes.
- `\b` is that of Java 19 and later. The comparison ran on Java 17, and so left out `\b` in texts beyond ASCII. It has no text beyond the
  basic plane either, where Java can split a surrogate pair.
- A start event's name may be a constant expression, which is evaluated whenever its model is parsed. A stored model whose expression
  now fails or gives another name [still starts by the old one](bugs/2027-01-10-start-name-changes-at-upgrade.md).
