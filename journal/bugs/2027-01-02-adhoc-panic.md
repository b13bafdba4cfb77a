# One start of a small, valid model halted its shard on all replicas

**How it showed.** An ad-hoc subprocess had a non-interrupting event subprocess that was only a start event. An escalation for it panicked, and its timer cycle was scheduled again on the process itself, where it later panicked too.

**Cause.** Such an event subprocess completes within its event, and so can meet the completion condition. `enterThrow` and `fireCycle` then went on with a token that had been freed.

**Fix.** Both look their token up again by its ID, with `Instance.running`. A cycle is not scheduled again if its owner has ended, has its result, or starts no more event subprocesses.

**Test.** The last three models of `internal/process/testdata/scenarios/ad_hoc_subprocesses`, which panic or differ without the fix. Both original reproductions now hold.

**Cost.** None.

**Review.** An independent review read the fix, saw its test fail with the heart of the fix removed, and ran the original reproduction again, which holds.
