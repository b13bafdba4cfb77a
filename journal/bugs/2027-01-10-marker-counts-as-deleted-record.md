# A commit marker counts as a deleted record

An independent check of `7db3989f` found this on real nodes, and it is still open. Its report follows, with the lines and script names of that time.

A transactional producer's records are all taken, and then deleted, as retention does on a quiet topic. At the next record, `connect` logs the error "Kafka has deleted records before they were read".
`CASE=deleted kafka_consumer_cases.py`.

**Cause.** `consumer/partition.go:121` takes the offset of the commit marker for a record.

**Test.** The repository has none yet.
