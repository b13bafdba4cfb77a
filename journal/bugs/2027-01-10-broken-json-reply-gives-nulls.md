# A reply with broken JSON completed its job with nulls

**How it showed.** An independent check had a service answer `application/json` with `NaN` or a trailing comma.

**Cause.** The connector fell back to text, of which every member is null.

**Fix.** Such a reply fails the job if the model may keep its body, as a webhook already refused it.
The first fix failed it for any result. A later check found that a POST which was answered with `OK` or a blank line was then made three times, even if the model mapped only the status.

**Test.** `TestAReplyIsStoredAsItWasSentOrFailsTheJob` and the next test in `internal/connect`.
