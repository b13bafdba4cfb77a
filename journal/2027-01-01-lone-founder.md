# A lone founder with an older disk

Date: 2027-01-01
Status: current

## Problem

A node that founds a cluster alone holds the only replica of everything until others join. If it is later rebooted with a disk from those days, out of
the members' reach, it serves the old state. It was meant to stop when a member reached it. The simulation showed two ways in which it acknowledged a start
and could then rejoin without a word: with a copy made during the catalog's first move, and after a second reboot.

## Decision

**If the disk names another member, the node waits for it.** It used to go on after a timeout. A cluster of two already has two replicas of each
group, so an only replica with other members exists for the seconds of a join, and waiting costs little.

**If it names none, the node must serve,** because a plain reboot of a cluster of one looks the same. It then has to find out later whether it has served
from this disk since the disk was copied. These options were weighed on paper, and the last was built.

| option | why not |
|---|---|
| A flag on disk: "I have served alone" | The copy has the flag too, from its rightful days, so no older disk could ever rejoin by itself, against P8. |
| Compare Raft terms, or times | A second history can reach the same term, and a clock can be wrong. |
| Log a change in the catalog at each such start, and compare digests | Every request would have to wait for that commit, and all news would carry a digest. |
| **A random run id on disk, which the catalog lists** | One fsync before serving. The true cluster has listed every rightful run, and no other. |

`catalog/outrun.go` has the steps. Where it errs, it stops a node that could have rejoined: when the run acknowledged nothing, when its file is damaged, or
when the copy was made before the run was listed and the node restarted at once.

## What is left

- Writes acknowledged alone are not merged into the cluster. They stay in the data folder, which the node refuses to start on.
- By reading the code, and not reproduced: a copy made in the middle of a move passes the check if every member answers, and none has yet heard that the move
  has finished. The only disk of a group has then gone back in time, which P8 does not cover.
