# Wait states left out a held token

**Found by** an independent check of `7db3989f`, on real nodes.

**How it showed.** The search and the statistics of wait states were empty for a token at `holdBefore`, although the instance showed its `RESUMPTION`.

**Cause and fix.** They are those of [wait-states-omit-call](2027-01-10-wait-states-omit-call.md). The token is listed as `RESUMPTION`.

**Test.** `TestWaitStatesHaveCallsAndHeldTokens` in `internal/node`, and the rule `held-wait-unlisted` of `e2e/promisecheck`.
