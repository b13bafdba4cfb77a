# A Kafka value with a byte order mark was read as text

**How it showed.** An independent check produced JSON as Windows saves it.

**Cause.** Each connector dropped the mark by itself, and the consumer did not.

**Fix.** The one function that reads content drops it.

**Test.** `TestJSONMayBeginWithAByteOrderMark` in `internal/connect/inbound`.
