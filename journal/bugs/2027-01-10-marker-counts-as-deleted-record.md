# A transaction's marker counted as a deleted record

**Found by** an independent check of `7db3989f`, on real nodes and a real broker.

**How it showed.** A transactional producer's records were all taken, and then deleted, as retention does on a quiet topic. At the next record, `connect` logged the error
"Kafka has deleted records before they were read".

**Cause.** The consumer never saw markers, so its place stayed before the last one, and before any aborted records.

**Fix.** It fetches the markers too, and once its queue is empty it commits the offset past them. So the group's lag also ends at zero.
Offsets that Kafka deletes before anybody has fetched them still count, since nothing tells what they were.

**Cost.** One more commit if a marker arrives after its records.

**Test.** "the markers of transactions do not count as deleted records" of `TestKafkaConnectors` in `e2e`.
