# A deposed leader told blank replicas that their shard was new, and the shard forgot its writes

**How it showed.** Found in the review of [blank-successor-forgets](2027-01-02-blank-successor-forgets.md). A parent's leader was frozen and cut off while its followers sealed the parent. The successor acknowledged starts, and its three disks were wiped. The old leader then ran in short spells. The successor was founded again, and answered 404.

**Cause.** The leader said from its own state that the parent was not sealed. It did not check that it still led.

**Fix.** It answers only after a linearizable read. The answer repeats a nonce from the report, so a node ignores one that was meant for an earlier run.

**Test.** `TestBlankSuccessorsDoNotBelieveADeposedLeaderOfTheirParent` in `internal/testing/sim/witness_test.go` fails without the read at all six seeds, and passes with it at 40. No test depends on the nonce alone.

**Cost.** A move begins one round trip later, and its messages have one more field.

**Review.** An independent review read the fix and ran its test at more seeds (`-script-seeds 15`), and found no fault. No new attack was scripted. Another independent review wiped a successor while the seal was proposed and not committed, and found that [the fix had opened that case](2027-01-02-proposed-seal-vouches.md), which is now mended.
