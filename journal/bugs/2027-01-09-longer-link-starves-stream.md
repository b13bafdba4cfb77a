# A link that grows longer starves its stream of large messages

- **Found by** the independent check of the fix for [large entries](2027-01-09-large-entry-deposes-leader.md), which caused it. No release has it.
- **Showed as** 504 for 26 of 174 small starts on three real nodes, beside eight clients whose starts had 900 KB, after the links' delay rose from 10 to 70 ms. `954f2048` gave none, and nor did links that were slow from the start.
- **Cause:** a stream compared each round trip with the shortest of its whole life. Once they were all 50 ms longer, its window stayed at 128 KiB. The backlog then kept the stream from ending, and the shard's small messages waited in it.
- **Fix:** on a link whose window has reached 512 KiB, the next one that shrinks to its least takes the present round trip for the shortest (`transport/mesh/stream.go`). Doing that on any link made `TestALargeDeploymentCrossesNarrowLinks` fail.
- **Cost:** the very first stream on a link that grows longer within its first two round trips still keeps the least window until it ends.
- **Test:** `TestAStreamRegainsItsPaceOverALinkThatHasGrownLonger` fails without the fix.
