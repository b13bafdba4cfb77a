# A manual in place of a diary

2027-01-08. This decision stands.

## The problem

At `55b86ba7`, `wc -w` counted 118,000 words in `docs/`, 4,800 in the README and 7,600 in the changelog. Nearly half of
`docs/` recorded past runs. The promises were spread over three pages, and two thirds of the README listed bugs in the
engine's own terms.

## What went where

| Content | Place | Reason |
|---|---|---|
| Past runs, checks and raw reports | [runs](runs/README.md) | They are evidence, but say little about today's product. |
| The contract and the guarantees | One page | Two statements of a promise drift apart. |
| The checker's rules, the benchmark's fields and the code's terms | READMEs beside the code, about 13,500 words | Only those who change or study that code need them. |
| The list of fixes in the changelog | [bugs](bugs/README.md), which had them already | The changelog keeps only what a user must act on. |

## Choices

**The size.** We aimed at 35,000 words, and ended at about 47,000 by the same count. What remains is mostly reference:
routes, filters, events, limits, metrics and the behaviour of each element. We had guessed that this could be shortened
by a third, but nearly every sentence stated a fact that stood nowhere else. We split it by topic instead.

**Each known issue is listed once.** The losses and wrong answers are in the README, and the rest are on their own page.
A complete page with a summary in the README would have needed two edits for each fix. The entries are separated by
blank lines and are not a table, because Git reports a conflict when two branches delete neighbouring rows.

**The bug entries have no index,** because it only repeated their headings. The index of decisions and the changelog
only grow, so Git merges them with its `union` driver. That driver would not do for the known issues, because it can
bring deleted lines back.

## What running the tour found

With the new flags of `millrace up`, another `--peer-port` on a used folder made the command wait without a word,
because nodes know each other by that address. The folder now remembers its port, and another one is refused.
