# Snapshots over a modest link began again for ever

**Found by** the independent check of replication and storage at 41c8fb7b.

**How it showed.** A wiped node with 24 shards behind 100 Mbit/s received 1,493 MB in two minutes for 200 MB of rows, and finished one transfer of 618.

**Cause.** Each group asked for 1 MiB at once, and asked again after a second. The sender sent each copy. Heartbeats queued behind those, so the follower forgot its leader, and for that reason dropped all that it had fetched.

**Fix.** The transfers from one source share a window, which shrinks when answers take 0.1 s longer than the quickest (`raft/replica/snapshot.go`). Chunks travel in pieces of that size. A piece is sent again only once the mesh shows that it is no longer on its way.
A replica that knows of no leader keeps what it has, and a sender says so if it has forgotten a transfer. The entries that an observer fetches during a move follow the same rules.

**Test.** `TestSnapshotsCrossANarrowLinkOnce` in `internal/testing/sim` has a wiped node and a new one behind 1 MiB/s. Without the fix neither finishes.

**Cost.** A transfer begins with 64 KiB, and needs a few round trips to reach its full speed. It still begins again after 10 s without any answer, or after 1 s if another node has taken the lead. Catching up from the log is paced by Raft alone, as before. With 24 shards behind 1 MiB/s in the simulation it finished, but held up heartbeats for 2.9 s.
