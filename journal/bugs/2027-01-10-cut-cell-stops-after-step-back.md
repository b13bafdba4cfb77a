# A cell that is cut off stops after a step back

An independent check of `7db3989f` found this on real nodes, and it is still open. Its report follows, with the lines and script names of that time.

Of nine nodes, one cell is cut off and serves on, and all clocks are set back by five minutes. When the cut heals 5 s later, the cell's shard takes no write for 77 s, in both runs. Either fault alone stops nothing.

The cell has logged at full speed while the new era ran at a sixteenth (`timekeeper.go:184`), and must wait for its own log (`internal/raft/replica/clock.go:86`). So the stop is 16 times the rest of the cut, up to about the step.
Let a slow era move up to any logged time that the era before it could have reached.

**Test.** The script `cut_cell_stops_after_step_back.py` under `e2e/testdata/open` is expected to fail.
