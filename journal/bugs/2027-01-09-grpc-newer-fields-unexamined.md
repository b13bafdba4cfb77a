# gRPC ignored the fields of a newer protocol

**Found by** the independent check of suspected losses at 41c8fb7b.

**How it showed.** Two messages with one `businessId` started two instances, and `versionTag` and lease tokens had no effect.

**Cause.** Nothing looked at unknown fields.

**Fix.** Any unknown field that is not zero or empty gets UNIMPLEMENTED, at any depth. Only `operationReference` and a job result's type are passed over.

**Test.** `TestAFieldOfANewerProtocolIsRefusedUnlessItIsEmpty` in `internal/gateway/zeebe`.

**Cost.** One more walk over each request's fields.
