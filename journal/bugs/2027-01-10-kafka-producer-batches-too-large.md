# The Kafka producer's batches exceed a topic's limit

An independent check of `7db3989f` found this on real nodes, and it is still open. Its report follows, with the lines and script names of that time.

Jobs write records of 40 KB to a topic with `max.message.bytes=100000`. One alone works. Of 300 in a burst, 206 and 40 used all three retries on `MESSAGE_TOO_LARGE` and got an incident.
It takes no fault. `kafka_producer_batches_too_large.py`.

**Cause.** The jobs share a producer whose batches may have 1 MiB (`internal/connect/broker/broker.go:131`), and a refused batch is not divided. The export reads the topic's limit, and this does not.

**Test.** The repository has none yet.
