# parallel-decisions-lose-updates

- **Found by** the independent check of the fixes to models at aaa05cfd, in that of [second-decision-changes-first](2027-01-09-second-decision-changes-first.md).
- **How it showed.** A running total over four parallel decisions came to 4, where 41c8fb7b gives 10.
- **Cause.** All were evaluated before any result was written.
- **Fix.** A decision that reads a waiting result is evaluated in its turn.
- **Test.** `TestADecisionThatReadsAnEarlierOnesResultWaitsForIt`.
- **Cost.** See [wide-decisions-turn-quadratic](2027-01-09-wide-decisions-turn-quadratic.md).
