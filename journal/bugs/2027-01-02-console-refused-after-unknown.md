# The console said "Refused" of a start that had taken effect

**How it showed.** The reply to a start was lost, and its repeat got 503. The form then said only "Refused".

**Cause.** Only the last failure was shown.

**Fix.** `console/src/writer.ts` keeps the doubt with the request id until a write is acknowledged, and shows it beside the refusal of other content too. A 503, and a reply that cannot be read, now count as unknown.

**Test.** "an outcome that was once unknown is not shown as refused" in `console/test/resend.spec.ts`. It fails without the fix, and the reproduction now holds.

**Cost.** The console no longer says that a write which got 503 was certainly not stored.

**Review.** An independent review put a proxy before the node that dropped the connection of a start. Chromium repeated the request by itself, got a node's 503, and the form said "Refused" of a start that had taken effect. A page cannot see such a repeat, so every 503 now counts as unknown.
"Retry these 3" also said only "Refused" when one of the three had taken effect, and now gives the count. Both have a browser test that fails without the mend.
