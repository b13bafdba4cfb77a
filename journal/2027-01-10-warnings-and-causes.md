# Warnings, and the causes of null

FEEL has few errors. A mistake gives null, or a valid expression with another meaning, and a check of a46fcb10 found that neither got a word.

## Why a result is null

| option | judgement |
|---|---|
| Evaluate again, with tracing, when an incident is raised | Free until then. But the second run must be charged or go unmetered, and must see the same variables and random numbers. |
| Let a null carry its cause | The most exact. But every test for null in the package would change, and each would be slower. |
| **Note the operands where an operation gives null** | Chosen. An operation that succeeds pays one comparison with nil, and no step. Nothing is put into words unless an incident or a reply asks. |

Only an operation that makes a null is noted. One that is given a null after an earlier cause is not, so `(a + 1) * 2 > 3` names the sum alone.
The price is that a null which was handled, as by `get or else`, is listed too, and can hide a later variable that holds null. The list keeps
the first three causes and the latest, and one of each kind for a loop.

## Cells and attributes

A warning that is often wrong is soon ignored, so each rule is narrow. `1,2,3` and `100,200` are lists, and get none. `< 1,000` gets one, because a
comparison is followed by a comma without a space. `2,5` alone cannot be judged.

Bare words were the hard case, since Camunda's models rarely declare their variables. A word gets a warning only if it stands alone, is not in camel
case, is in a column of text, truth values or no type, and the file uses it in no other expression. A variable such as `fee` that is only ever
passed on by an output cell still gets one, and declaring it as input data ends that. None of the repository's models gets a new warning.

## Races

second-decision-changes-first and own-copy-undoes-earlier-paths-result were known issues for a release. Attempts to mend them had caused other bugs, such
as [lost running totals](bugs/2027-01-09-kept-turn-loses-running-total.md). **They are closed by a ruling, and not by a fix.** Both stories give the same
wrong-looking result without the feature that they blamed:

- Script tasks in three parallel items mix as decisions do, and give `[20,30,30]`. With the variable local to the item, the result is `[10,20,30]`.
- A worker that returns what it was given undoes a parallel result without any listener.

Camunda's manual says that variables belong to the instance and not to a token, so the last write wins there too. Camunda itself was not run.

The warning needs a write, a later read on the same path, and a rival: another item, or a sibling path that writes the same variable. Without the rival
a path that only uses its own results would get one. A step that reads and writes at once, as `total + x` does, gets none, because it is atomic. A decision is
taken to read what its file reads if that is deployed with the process, and otherwise anything. Workers are invisible, and the runs of a
non-interrupting event subprocess are not compared with each other, since most never overlap.
