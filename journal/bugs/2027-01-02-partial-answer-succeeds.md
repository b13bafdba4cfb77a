# Five commands gave a partial answer and exited with 0

**How it showed.** A walk through all commands found them. `batch list`, `batch show` and the preview of `batch create` succeeded while shards were missing, and the preview did not mention it.
`index list` showed only its first page of versions. `flows`, and its route, answered with no flows at all for a journal that is too long to be replayed.

**Cause.** Each command had to remember the check by itself. The list of batch operations named the missing shards only inside its items, so an empty list could not name them.

**Fix.** Answers from several shards are printed by one function, which then fails if any is missing. The list of operations has `missingShards`, which the console shows too. `index list` reads all pages, and the flows of such a journal are refused.
`status` still succeeds while shards have no leader, because to say so is its whole answer.

**Test.** `TestEveryAnswerThatLacksAShardFails` and the two tests after it in `cmd/millrace/exit_code_test.go`. Each fails without the fix.

**Cost.** One more member in a reply. `index list --json` has the form of the other lists.

**Review.** An independent review ran 13 commands that read against real nodes, with two of three killed. Each of them failed and said what it lacked.
