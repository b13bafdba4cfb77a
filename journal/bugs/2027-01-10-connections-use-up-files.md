# Connections took the descriptors that the log needed

**Found by** an independent check.

**How it showed.** Under a hard limit of 4,096 open files, 4,196 long polls kept a node from opening the next file of its log, and every start got 504.

**Cause.** Nothing read the limit. The stores ignored it too: Pebble kept up to 8,192 files open, and each store 512 more for its point reads.

**Fix.** The node divides the limit. Clients get at most half, which includes the sockets that wait and a file for each upload or download. An eighth is left for the log, the files being written and the peers, and the stores' caches of open files fit into the rest. The links to peers are not counted against their eighth.

A second check found that the eighth did not cover the seven descriptors that each open store holds. Under a limit of 1,024, a node of eight cores ran out, and its stores failed and could not be reopened while the clients stayed. Those now come out of the stores' share. The log's segments are still not counted, and each holds one.

**Cost.** The default of 10,000 connections needs a limit of 44,096, or 64,096 with documents. Under a lower one the node takes fewer, even with `--max-connections`, and warns. A large store then reopens its files more often.

**Test.** `TestConnectionsAndStoresLeaveDescriptorsForTheLog`, `TestConnectionsAndStoresLeaveDescriptorsForEachReplica` and `TestPointReadsKeepNoMoreFilesOpenThanTheNodeHasRoomFor`.
