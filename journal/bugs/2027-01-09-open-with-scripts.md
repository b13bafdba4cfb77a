# Open bugs that a script shows

**Found by** the independent checks of 41c8fb7b. None has been fixed, and the causes were only read from the code.

**Test.** `TestOpenBugs` runs the script of the same name in `e2e/testdata/open`, whose first lines give the exact case.

## scoped-feed-has-gaps

A follower of the feed whose token reads only one process silently misses the earlier events of an instance that is migrated into it.

A follower got versions 5 to 13 of 13. `view/feed.go` judges an event by its instance's process at the time of reading.

## own-queues-crowded-out

If other tenants have 100 older job queues, a tenant's queues and their metrics look empty.

The lists are cut for the whole cluster before they are filtered by tenant.

## wide-tokens-share-request-ids

Tokens with the plain role `write` or `admin` share request ids, so a second caller's identical request gets the first answer and has no effect. Use random ids.

`gateway/guard.go` names the caller in a request's fingerprint only if it has no cluster-wide role.

## stop-resets-new-connections

A node that is stopped cuts off requests on connections that have just been opened, so a rolling restart behind a proxy can give 502. Repeat them under the same id.

`boundedListener.Close` closes the port with connections in the kernel's backlog. Behind nginx, 2 of 7,690 requests failed, and neither was stored.

## listener-error-comes-back-for-ever

If a Go handler returns a `BPMNError` for a listener's job, the job comes back after every lease, without an incident. Return a plain error there.

The engine refuses with INVALID_STATE, and `worker.report` fails a job only for INVALID_ARGUMENT and TOO_LARGE.

## one-id-refused-for-other-instance

A request id that has resolved one instance's incidents, or suspended one process, gets 422 for another. Use a new id.

These requests are keyed by the id alone. Scoping them anew would make a repeat across the upgrade act twice.

## many-roles-cannot-search

A token that names about 200 tenants gets 413 for searches, and its batch operations fail, once about 4,000 definitions are in use. Name fewer tenants in a token.

A search is charged for each entry of the scope times each term of the index, all in one step. Their product must stay under about 1.3 million.

## many-processes-take-more

Under overload, a tenant with 1,000 processes gets three times as many starts as a tenant with one.

The cause is not established. Each process has a bucket that admits a start before it is charged.

## grpc-ignores-time-limits

The gRPC port applies neither the 10 s limit on headers nor the 30 s limit on an unread answer, so a stalled client keeps its connection. Put a proxy in front of a public node.

`conn.greeted` clears the read deadline at the first SETTINGS frame, and an answer that flow control holds back has no timeout.
