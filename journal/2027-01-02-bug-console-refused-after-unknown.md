# The console said "Refused" of a start that had taken effect

**How it showed.** The reply to a start was lost, and its repeat got 503. The form then said only "Refused".

**Cause.** Only the last failure was shown.

**Fix.** `console/src/writer.ts` keeps the doubt with the request id until a write is acknowledged, and shows it beside the refusal of other content too. A 503 from a proxy, and a reply that cannot be read, now count as unknown.

**Test.** "an outcome that was once unknown is not shown as refused" in `console/test/resend.spec.ts`. It fails without the fix, and the reproduction now holds.

**Cost.** None.

**Review.** A second person read the fix and ran the reproduction again, which holds.
