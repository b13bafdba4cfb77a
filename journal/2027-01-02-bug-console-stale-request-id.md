# After one lost reply, a later "Suspend" was acknowledged and did nothing

**How it showed.** The reply to Suspend was lost, the user resumed, and suspended again. That went under the first id and counted as a repeat, so a batch cancellation went on.

**Cause.** A request id was kept under the label of its button until that very content was acknowledged.

**Fix.** In `console/src/writer.ts`, all ids are forgotten when a write is acknowledged, and when the button comes to mean something else. The advice to send it again goes with them.

**Test.** "a suspension after one whose reply was lost…" and "an order to a batch operation…" in `console/test/resend.spec.ts`. Both fail without the fix, and both reproductions now hold.

**Cost.** None.

**Review.** A second person read the fix, and ran both reproductions again. They hold, and so does a new test in which a suspension of a real batch operation is sent again after somebody has resumed it.
