# A node that is cut off fails connector jobs

An independent check of `7db3989f` found this on real nodes, and it is still open. Its report follows, with the lines and script names of that time.

One node of three is cut off from the others for 30 s, but not from `connect`. Of 600 REST jobs that send a document, 40 and 47 attempts used a retry, although two nodes could serve it.
With one retry, 52 instances got an incident. With three, one did in a longer run of faults. `cut_node_fails_connector_jobs.py`, in three of three runs.

**Cause.** The nodes to download from are those that any one node calls reachable (`cmd/millrace/connect.go:127`), and the cut one names only itself.
Its 503 then counts as a failure of the call (`outbound/documents.go:60`), whereas a model that cannot be read uses no retry.

**Test.** The repository has none yet.
