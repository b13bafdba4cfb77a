# Members that ask for uniqueness or for fencing were accepted and ignored

**How it showed.** Two start messages with one `businessId` started two instances, and a completion under a `jobLeaseToken` that was never issued got 204.

**Cause.** The REST bodies lacked these members, which are newer than Camunda 8.9, and unknown members are passed over.

**Fix.** `businessId`, `withLease`, `jobLeaseToken` and a job's `priority` are refused unless they are empty. They were found by comparing the bodies of the served routes, other than searches, with those of `camunda-orchestration-sdk` 10.0.1. Fields of the gRPC protocol that are newer than 8.9 were not examined.

**Test.** `TestMembersThatAskForUniquenessOrFencingAreRefused` in `internal/gateway/rest/rest_test.go` fails without the fix. The original reproduction now holds.

**Cost.** A client that sets one of them now gets 400.

**Review.** An independent review ran the reproduction again, which held. The newer fields of the gRPC protocol remain unexamined, because a search of the public documents did not give their numbers.
