# An envelope in doubt started an instance on a full disk

Date: 2027-01-10

**How it showed.** `TestStartsThatNobodyAskedForWaitForRoomOnTheDisk` failed at seed 3, once the timing of elections had changed. A child began 30 ms after the leads had moved, although every disk was nearly full.

**Cause.** The router sent a start whose earlier attempt might be stored as a plain write, so that no refusal could be untrue. That also exempted envelopes from admission. They need no such care, because their sender repeats them until they are acknowledged.

**Fix.** An envelope stays a start. If it is refused while in doubt, its sender hears that the outcome is unknown, and sends it anew.

**Test.** The same one, at that seed. It also passed with `-script-seeds 30`.
