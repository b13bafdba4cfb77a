# A multi-instance activity completed with eight of ten items never run

**How it showed.** Items were deferred for lack of room. A modification terminated one item, whose canceling listener ended last, and the body completed. Without a listener, terminating the last running item terminated the body with its deferred items.

**Cause.** Only a completion let the next deferred item begin, and deferred items did not count as children.

**Fix.** When an item or a compensation handler is terminated and its spawner goes on, `ACTIVATION_RESUMED` queues the next deferred one.

**Test.** `TestDeferredItemsRunWhenTheOthersAreTerminated` in `internal/process/limits_test.go`, which fails without the fix. The original reproduction now holds.

**Cost.** A new event.

**Review.** An independent review read the fix, saw its test fail with the heart of the fix removed, and ran the original reproduction again, which holds.
A third ran 8,500 further seeds of `FuzzRandomRepairs`, which terminates items under small limits and looks for skipped ones. It found none.
