# Statistics count a hold as a run

An independent check of `7db3989f` found this on real nodes, and it is still open. Its report follows, with the lines and script names of that time.

After a hold of 3 s by `holdBefore`, the statistics give the script `=1` a run of 3,018 ms, and a terminated run for a token that never entered it. `millrace why` goes by these figures.
It showed in 3 of 3 runs. The hold comes after `ELEMENT_ACTIVATED` (`internal/process/run_element.go:57`). Count from the release. See `hold_counts_as_run.py`.

**Test.** The script `hold_counts_as_run.py` under `e2e/testdata/open` is expected to fail.
