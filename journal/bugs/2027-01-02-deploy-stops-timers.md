# One deployment stopped every timer in the cluster for half a minute

**How it showed.** A file of 495 KB with 1,000 timer start events stopped all timers for 28 s, and the nodes wrote 1.9 GB.

**Cause.** A leader proposed nothing else while any schedule was outdated. Each schedule carries its whole file, which the limit on a deployment did not count. The catalog also decoded a whole deployment for each of its files.

**Fix.** Schedules are a flow of their own, and only the timer start events of the processes that are being changed wait for them. The leader compares the schedules once for each version of the catalog. The limit of 64 MiB counts timer start events, and the catalog keeps the deployment that it read last.

**Test.** `TestTimersGoOnWhileSchedulesAreLogged` in `internal/shardhost/timer_scheduler_test.go` and `TestALargeFileMayHoldOnlySoManyProcessesWithTimerStartEvents` fail without the fix. The original file is now refused. With 300 processes in 198 KB, which is just within the limit, a bystander is 0.2 s late. Beside 15,000 processes in files of their own, it is 0.3 s late.

**Cost.** A deployment is refused if its processes with timer start events, times the size of their files, exceed 64 MiB.

**Review.** An independent review ran both reproductions again. The file is refused, and beside many schedules the bystander was 0.5 s late.
