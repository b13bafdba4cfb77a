# A later message makes a suspended instance's result lapse

**Found by** the independent check of the promises at 954f2048. 41c8fb7b has it too.

**How it showed.** A suspended instance's job had an interrupting message boundary event. The result was acknowledged, and only then was the message published. After the resumption the message won, in 10 of 471 stories on six real nodes, with clocks 200 ms apart and a delay of 300 ms.

**Cause.** The two are ordered by the times at which their shards stored them, and the link hid the offset.

**Fix.** The reply to a suspended instance's request is held for [the margin](../2027-01-09-waiting-out-the-doubt.md), so a message that follows it has a later time. The other order, with the message first, would need every message to wait, and stays part of [clocks-reorder-keys](2027-01-09-clocks-reorder-keys.md).

The case on real nodes then held, in all 468 stories.

**Cost.** Such a reply takes a few milliseconds longer, or up to 750 ms beside a slow link.

**Test.** `TestAQueuedResultComesBeforeALaterMessageAlthoughASlowLinkHidesAnOffset` in `internal/testing/sim/clock_offsets_test.go` fails without the fix.
