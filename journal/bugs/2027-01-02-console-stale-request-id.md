# After one lost reply, a later "Suspend" was acknowledged and did nothing

**How it showed.** The reply to Suspend was lost, the user resumed, and suspended again. That went under the first id and counted as a repeat, so a batch cancellation went on.

**Cause.** A request id was kept under the label of its button until that very content was acknowledged.

**Fix.** In `console/src/writer.ts`, all ids are forgotten when a write is acknowledged, and when the button comes to mean something else. The advice to send it again goes with them.

**Test.** "a suspension after one whose reply was lost…" and "an order to a batch operation…" in `console/test/resend.spec.ts`. Both fail without the fix, and both reproductions now hold.

**Cost.** None.

**Review.** An independent review found two more stale ids in a browser. After a lost reply, "Unassign" did nothing once somebody else had claimed the task; and a variable that was saved as 1, 2 and 1 again, with the first two replies lost, stayed 2.
Both now get a new id, and have tests in `console/test/resend.spec.ts` that fail without the mend.
