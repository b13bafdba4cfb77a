# A planned stop beside a dead replica

## The problem

A pod that is replaced loses its high-water mark, and must then hear from both peers. With one zone down, an ordinary rollout left half the shards
without a leader for as long as the outage lasted. After a crash [that wait cannot be avoided](bugs/2027-01-02-reboot-beside-dead.md), but a node that gets SIGTERM can prepare.

## Options

B stops, C is dead, and A stays. Only the last option was built.

| Option | Verdict |
|---|---|
| B writes "stopped cleanly" into its data folder | A copy is most often taken during just such a stop, and would vouch for itself for ever. |
| The receipts in `--state-dir` vouch for B | One restored machine could then lose a write. Pods have no such folder either. |
| `--fence-after` by default | It [blocks B and C](bugs/2027-01-02-fence-blocks-majority.md) if A dies at any time during C's absence. |
| B leaves the same fence with A as it stops, and asks for its release as soon as it is back | **Chosen.** |

B probes both peers when it is told to stop. If exactly one stays silent for the mesh's 600 ms, B offers the fence to the other, which asks for it in the usual way.
The offer and the early release only prompt steps that the exhaustive search already takes at any moment. A stop among healthy peers waits for one round trip.

## The price

If A dies too before B is back, and C returns, B and C wait for A although B may have kept its mark. They used to go on. B cannot know at its stop whether the mark will last.
Nor can it lift the fence alone: B and C might then acknowledge a write while A is merely cut off, and A would later vouch for a copy of B from the stop.
This needs all three nodes to have been down at overlapping times, and ends when A is up for a moment. `TestAPlannedStopLeavesNoFenceBehind` keeps it as an expected failure of `fence-blocks-majority`.

A keeps the promise in memory only, so it must keep running until B is back.
