# Strangers' gRPC connections take memory that no budget bounds

**How it showed.** 9,500 connections without a token took a node with `--memory 256MiB` to 505 MB, and one with 2 GiB to 550 MB. Both went on answering.

**Cause.** Each connection has buffers and goroutines, about 50 KB in all. Only `--max-connections` bounds them, and it does not follow `--memory`.

**Still open.** A stranger's read buffer has shrunk from 32 KiB to 1 KiB. Charging the rest to the strangers' pool was considered and not tried: it would let a stranger have honest connections closed that have not yet made a call, and would not cover TLS handshakes. A node with a small budget needs a lower `--max-connections`.

**Test.** `TestStrangersConnectionsAreChargedForTheirBuffers` in `internal/gateway/serve/accounting_test.go` is expected to fail.

**Cost.** None.
