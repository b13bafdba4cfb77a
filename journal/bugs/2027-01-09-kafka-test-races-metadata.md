# A Kafka test wrote to a partition that the broker did not show yet

- **Found by** the independent review of the checks at 41c8fb7b, in one run of `TestKafkaConnectors`.
- **Showed as** a record that failed without a retry, because a new client saw two partitions of three.
- **Cause:** the controller acknowledges a new topic or partition before the broker's metadata has it.
- **Fix:** `makeTopic` and `growTopic` in `e2e/kafka_rig_linux_test.go` wait until the broker shows the topic's id and partitions. The assertions are unchanged.
- **Test:** `TestKafkaConnectors` itself. The race was not reproduced.
