# Small signals filled the disks to the last byte, and erasing their instances gave no space back

**How it showed.** Signals of 30 KB went to 60 instances with a non-interrupting boundary event, on disks of 600 MB. All were acknowledged, even with no byte free. After every instance had been cancelled and erased, the disks stayed full.

**Cause.** The mend of messages-fill-disk refused only large writes and messages without a receiver. Signals, job failures and other small requests of live instances had no bound. On a full disk no checkpoint can be written, so no deletion reaches it.

**Fix.** Once only a quarter of the reserve is left, and the node has stored another 4 MiB, its leaders refuse every client's write except cancelling, suspending and erasing.

**Still open.** P7 lets the messages, signals and job results of live instances go on, but here they are refused (`full-disk-refuses-live`), and [large ones sooner](2027-01-02-messages-fill-disk.md).
No design keeps that promise on a finite disk: live instances can be sent any number of them, each must be stored, and P10 needs some room to be left for giving space back.
`TestALiveInstanceGetsItsResultOnANearlyFullDisk` in `internal/testing/sim/runaways_test.go` is expected to fail.

**Test.** `TestTheLastOfADiskIsKeptForGivingSpaceBack` in `internal/testing/sim/runaways_test.go` fails without the fix. On real nodes the signals are now refused, and starts were taken again within seconds of the erasure in three runs of three. The work that was under way and compactions still took some of those small disks to zero for a while.

**Cost.** Live instances take no messages, signals or job results on the last quarter of the reserve. P7 gives way there to P10, because a full disk would stop them a moment later, and for good. Such a request is retried, so its refusal comes only after 7 s.

**Review.** An independent review suspended, cancelled and erased the instances by batch operations while the simulated disks refused signals. That worked. The case on real nodes was not run again.
