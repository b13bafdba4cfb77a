# An upload of the Go client never left a frozen node

**How it showed.** An independent check froze one node of three, and a third of the uploads waited until their context ended.

**Cause.** An attempt had no time limit of its own.

**Fix.** An attempt ends once the node has neither taken bytes nor answered for 10 s. That time doubles whenever it runs out, so that a slow store gets its turn. A silent node is not remembered, so each call that meets it loses 10 s.
Each call goes round the nodes by itself. With one turn for all, a later check saw an upload among nine meet the frozen node twice, and take 30 s.

**Test.** `TestAnUploadLeavesAFrozenNodeButOutwaitsASlowStore` and the next test in `client`.
