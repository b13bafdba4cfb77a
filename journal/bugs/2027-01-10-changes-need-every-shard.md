# Some changes need every shard

An independent check of `7db3989f` found this on real nodes, and it is still open. Its report follows, with the lines and script names of that time.

While one cell has no quorum and the catalog is up, setting a cluster variable and creating an index get 504. Neither is in P9's closed list or the known issues.
About half of the uploads without an id get 503, where all starts without one go to another shard. It showed in 2 of 2 runs. See `changes_need_every_shard.py`.

`rolloutOf` asks all slots (`internal/cluster/catalog/start_events.go:73`). An index changes no answer, so it need not wait, but a variable may have to, for M36.
An upload draws its id once (`internal/gateway/documents/documents.go:124`), and could draw again like `orElsewhere`.

**Test.** The script `changes_need_every_shard.py` under `e2e/testdata/open` is expected to fail.
