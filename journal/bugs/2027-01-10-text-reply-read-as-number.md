# A tracking number in a text reply was changed

**How it showed.** An independent check had a service answer `12E45678` as `text/plain`, and the REST connector stored null. A number of 36 digits was rounded. Webhooks and Kafka values did the same.

**Cause.** Any content that parsed as JSON was taken for it, and FEEL then expanded or rounded the number.

**Fix.** Unless its type is JSON, content stays text if it would change as a number. Making all `text/plain` text was the other option. It would break models that compare a plain `4711`, and services that mislabel their JSON. So `4711` is still a number while `0471` is text, and neither loses anything.

**Test.** `TestAReplyIsStoredAsItWasSentOrFailsTheJob` in `internal/connect`.
