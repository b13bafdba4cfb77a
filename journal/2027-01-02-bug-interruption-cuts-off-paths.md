# An interrupting event in a paused instance cuts off the paths of earlier events

**How it showed.** A suspended instance gets two signals inside a subprocess, and then one on the subprocess's boundary. Without the suspension the first two paths run. With it they do not, although their variables are written. A message or a timer does the same to an instance that is paused for lack of budget.

**Cause.** An interrupting event terminates its activity when it is recorded, so that nothing inside takes a further message. The paths that wait for their turn end with it.

**Still open.** A signal for an instance that is not suspended now lets those paths run first. Postponing the termination itself was worked out but not built. The earlier paths could then complete the activity, or open waits in it, after the journal has shown the event that interrupts it. A full fix has to keep such an input unmatched until the instance has caught up.

**Test.** `TestAnInterruptionOfASuspendedInstanceLetsEarlierPathsRun` in `internal/process/backlog_test.go`, which is expected to fail.

**Cost.** None.

**Review.** Two more designs were thought through and not built. Terminating only the waiting elements at once would let a join open for a path that should have
waited for them, and running the earlier paths first would enter elements in a suspended instance.
