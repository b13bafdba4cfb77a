# Clients, connectors and exports at `7db3989f`

This is the report of an independent check. Its finds have entries in [bugs](../bugs/README.md), which say what has become of them. Most of its scripts are not in the repository.

There are fifteen finds. None loses an acknowledged write. Each stood in at least two runs, and its control held. All causes were read, and none was confirmed with a patch.
The scripts need `MILLRACE_BIN`, `MILLRACE_SRC` (the checkout) and a network namespace. Those with Kafka need the Python package `confluent-kafka`.

## Finds

### 1. `command-ignores-request-id-variable` (twice, rank 2; docs/from-camunda.md, P1)

The manual says that `millraceRequestId` "works with every client". Two runs of `millrace start` with the same one in `--variables` start two instances, without a word.
`message` and `signal` use the same code. `command_ignores_request_id_variable.py` showed it in every run.

**Cause.** `cmd/millrace/remote.go:100` makes up an id, and its header comes before the variable. The Go client looks for the variable first.

### 2. `text-reply-read-as-number` (wrong, rank 2; docs/connectors.md, REST)

A reply of the type `text/plain` is parsed as JSON. Through a result expression, the tracking number `12E45678` is stored as null, `1234E56` as a number of 60 digits, and one of 36 digits is rounded.
`4711` becomes a number, while `0471` stays text. The job completes. A Kafka value `12E45678` became null too. `CASE=text connector_changes_data.py`, in every run.

**Cause.** `internal/connect/outbound/http.go:192` calls `JSONOrText` whatever the content type. `webhook/request.go:57` does so too.

### 3. `kafka-producer-batches-too-large` (promise, rank 2; docs/connectors.md, Kafka)

Jobs write records of 40 KB to a topic with `max.message.bytes=100000`. One alone works. Of 300 in a burst, 206 and 40 used all three retries on `MESSAGE_TOO_LARGE` and got an incident.
It takes no fault. `kafka_producer_batches_too_large.py`.

**Cause.** The jobs share a producer whose batches may have 1 MiB (`internal/connect/broker/broker.go:131`), and a refused batch is not divided. The export reads the topic's limit, and this does not.

### 4. `go-documents-never-fail-over` (hang, rank 2; the documentation of `client.Documents`, C4)

`Documents` is said to repeat a call at one node after another. With one of three nodes frozen for 15 s already, 3 of 9 uploads waited there until their context ended after 40 s, in both runs.
A killed node is passed over. `go_documents_never_fail_over.py`.

**Cause.** An attempt has no time limit of its own (`client/documents.go:149`), and a silent node is not remembered.

### 5. `cut-node-fails-connector-jobs` (promise, rank 2; C36, D1)

One node of three is cut off from the others for 30 s, but not from `connect`. Of 600 REST jobs that send a document, 40 and 47 attempts used a retry, although two nodes could serve it.
With one retry, 52 instances got an incident. With three, one did in a longer run of faults. `cut_node_fails_connector_jobs.py`, in three of three runs.

**Cause.** The nodes to download from are those that any one node calls reachable (`cmd/millrace/connect.go:127`), and the cut one names only itself.
Its 503 then counts as a failure of the call (`outbound/documents.go:60`), whereas a model that cannot be read uses no retry.

### 6. `variable-credential-masks-data` (wrong, rank 2; C16)

A model without any secret takes its bearer token from a variable. Wherever the reply has that text, `***` is stored: the variable `session` was overwritten with it, and a label's URL was destroyed.
The manual masks only secrets. The same token in a header of the model's own is left alone. `CASE=credential connector_changes_data.py`, in every run.

**Cause.** `outbound/http_auth.go:31` hides every credential on purpose, and that reaches the results too. The value stands in plain in the instance's variables anyway.

### 7. `documents-ignore-in-doubt` (wrong, rank 3; C3)

A stored upload is repeated under its request id with `client.InDoubt`, while there is no quorum. It ends as `Refused`, which C3 rules out. A start ends as `Unknown`. `documents_ignore_in_doubt.py`.

**Cause.** `client/documents.go:118` begins with `inDoubt := false`. It neither reads the context nor remembers its own unknown calls.

### 8. `lost-permit-lowers-limit` (hang, rank 3; J9)

A node dies with polls on it, and takes a shard's quorum with it. That shard has no job. With no lease held and their counting shard's leader unchanged, types with a `maxActive` of 5 then got 3 jobs, or none, in 15 s.
In each of three runs one type got none. An earlier run, which looked only for such a full stop, had none. `lost_permit_lowers_limit.py`. This was a lead of an earlier check.

**Cause.** `internal/shardhost/leasing/limits.go:111` adds an unsettled permit to every shard's count, and one that is down is not counted again.

### 9. `stopping-worker-leaves-leases` (promise, rank 3; C6)

A busy Go worker is stopped while one of its nodes pauses for 3 s. `Work` returns nil, and one or two jobs stay leased to that worker for their whole hour, in 7 of 8 rounds.
If the program closes its client at once, it was 1 of 4. `stopping_worker_leaves_leases.py`. This was a lead of an earlier check.

**Cause.** `client/worker.go:164` gives a poll up 0.5 s after its wait, and the node is not told. The late answer is dropped.

### 10. `busy-token-endpoint-uses-retries` (promise, rank 3; C35)

An OAuth endpoint answers 429 with `Retry-After` for 3 s. All 50 jobs used all their retries at once, with 150 requests for one client's token. `busy_token_endpoint_uses_retries.py`.

**Cause.** `outbound/http_auth.go:87` drops the header, and each job fetches a token for itself.

### 11. `secret-in-query-is-escaped` (wrong, rank 3; C15)

With the URL `…/blob?{{secrets.SAS}}`, the service is asked for `?sv%3D2020%26sig%3Dab%252Bcd`. The manual says that variables are escaped, and that secrets are replaced. `CASE=query connector_changes_data.py`.

**Cause.** `outbound/http_request.go:111` escapes in a query before it asks for the origin. That suits a secret which is one value, so the manual may be what is to be mended.

### 12. `broken-json-reply-gives-nulls` (wrong, rank 3; docs/connectors.md, REST)

A reply of the type `application/json` has `NaN`, as Python writes it, or a trailing comma. The job completes, and `response.body.booking` is null. The webhook answers the same content with 400,
and the Kafka consumer calls it bad. `CASE=broken connector_changes_data.py`.

**Cause.** `outbound/http.go:192` drops `isJSON`.

### 13. `kafka-value-with-bom-is-text` (wrong, rank 3; C21, C22)

JSON with a byte order mark is stored as one string by `={order: value}`, and is a bad record for `value.port`. Webhooks and replies drop the mark. `CASE=bom kafka_consumer_cases.py`.

**Cause.** `internal/connect/consumer/record.go:112`.

### 14. `marker-counts-as-deleted-record` (wrong, rank 3; docs/connectors.md, Kafka)

A transactional producer's records are all taken, and then deleted, as retention does on a quiet topic. At the next record, `connect` logs the error "Kafka has deleted records before they were read".
`CASE=deleted kafka_consumer_cases.py`.

**Cause.** `consumer/partition.go:121` takes the offset of the commit marker for a record.

### 15. `worker-mishandles-two-results` (promise and wrong, rank 3; C7)

Both were leads of an earlier check. An error text of 20 MiB uses no retry, so the job comes back without end (`client/worker.go:247` does not cut it). A `*CompleteJobRequest` is stored as the variables
`JobKey`, `Variables`, `Verdict` and so on (`client/jobs.go:116`). `worker_results.py`, with `CASE=long-error` or `CASE=pointer`.

## What held

- **Three Kafka brokers** (`faults_three_brokers.py`, one run, 32,160 records). Brokers were killed, stopped and frozen, a node was killed, and a connector and exporters were frozen.
  Each of 10,720 instances started once and took its two messages in order. Both exports had all 246,868 events once.
- **Partitions** (`faults_partitions.py`, one run, 13,236 records and 2,510 webhook calls). Nodes were cut off from each other and from the clients, frozen and killed, and PostgreSQL was cut off.
  No input was lost or doubled, no call that got only 503 took effect, and both exports had 126,648 events, without a gap in Kafka's.
- **The PostgreSQL views** (`views_against_cluster.py`) agreed with the cluster on states, parents, variables and exact runs, for 1,531 instances of 60 random models with modifications, suspensions and incidents.
- **Go workers** finished 12,000 jobs with leases of an hour through 20 short pauses of nodes.
- **Files.** Models with a webhook worked in UTF-16, Latin-1, Windows-1252, with a byte order mark and with any line ends. So did the variants of a secret's file, and of valid JSON in calls, replies and records.
- Webhooks worked on five kinds of wait with seven spellings of a key, and 14 ways to build a URL gave the right one. `millrace instances --variable` found all spellings of a value.

## Leads

- After a pause of only 1 s, a stopped worker once left four jobs that no other poll got. Seven other such rounds did not show it.
- A handler that returns a nil `*JobError` as its error crashes the worker in `Report`. This was seen once.
- A model's own `Accept-Encoding: gzip`, or a reply that declares ISO-8859-1, fails the job as "not UTF-8" after three successful calls. A `Host` header is dropped silently. Each was seen once.
- `--request-id " "` is taken for no id, so a repeat starts a second instance. An id with a carriage return is reported as UNKNOWN although nothing was sent. Each was seen once.
- A dead-letter topic with a limit under 512 KiB may refuse batches as in find 3. This is from reading.
- Not tried: Camunda's stock clients and Zeebe's protocol, which were only read; Kafka with TLS or SASL; tokens; tenants; overload; a failover of PostgreSQL; and the leads about `millracetest`, `$neq` and links behind a proxy.
