# After a loop has filled the disks, other processes' starts can stay refused

**How it showed.** One instance looped over a variable of 100 KB on disks of 1,000 MB. It was stopped, and no node died. In one run of five, the disks stayed 1 MB within their reserve,
and all starts were still refused after the instance had been cancelled. The other four ended only 1 to 8 MB outside it. An earlier build ended 8 to 43 MB outside it, in four runs.

**Cause.** The same threshold stops such an instance and refuses starts. Whether room is left afterwards depends on what the compactions happen to give back.

**Still open.** No fix has been tried. Instances that grow quickly could be stopped at a threshold of their own, before starts are refused. That needs a second state of the disk in the log.
Erasing the instance gave its space back within 12 s in three runs of three.

**Test.** `TestALoopIsStoppedBeforeItsDisksRefuseStarts` in `internal/testing/sim/runaways_test.go` is expected to fail.

**Cost.** None.
