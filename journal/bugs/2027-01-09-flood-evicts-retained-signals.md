# A flood of signals evicts one that a late wait is owed

**Found by.** The independent check that followed up open leads at `41c8fb7b`.

**How it showed.** 80 signals of 900 KB, for which nobody waited, made a suspended instance miss its own signal.

**Cause.** A shard kept only the latest 64 MiB of signals.

**Fix.** Each is kept for its hour. A signal with over 4 KiB of variables is refused while those of its name take 1 GiB, or 16 MiB on a nearly full disk. Smaller ones are never refused for this.

**Test.** `TestAFloodOfSignalsDisplacesNoneThatIsRetained` and `TestANameThatFloodsANearlyFullDiskIsRefusedAlone` in `internal/shard/signal_missed_test.go`.

**Cost.** An hour's signals take disk space on the shard of their name and on each shard with subscribers. Format 4 has a row for each name with large signals.
