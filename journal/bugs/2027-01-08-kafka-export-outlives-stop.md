# A Kafka export did not end when it was stopped while it wrote

**How it showed.** One end-to-end test on a busy machine waited for ever after it had sent SIGTERM to `millrace export --kafka`. Nothing was lost.

**Cause.** The end of its context stops the Kafka client's goroutines, but only closing the client fails the records that it still has. The export waited for those records before it closed the client.

**Fix.** A producer is closed as soon as its context ends. The consumer's producer of dead letters had the same order, and is closed in the same way. This costs nothing.

**Test.** `TestAKafkaExportEndsIfItIsStoppedWithUnsentRecords` in `e2e/kafka_export_linux_test.go`.
