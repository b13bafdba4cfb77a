# A reply with broken JSON completed its job with nulls

**How it showed.** An independent check had a service answer `application/json` with `NaN` or a trailing comma.

**Cause.** The connector fell back to text, of which every member is null.

**Fix.** Such a reply fails the job if the model maps a result, as a webhook already refused it.

**Test.** `TestAReplyIsStoredAsItWasSentOrFailsTheJob` in `internal/connect`.
