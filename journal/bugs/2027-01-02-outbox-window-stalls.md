# Offers that waited at barriers blocked the envelopes that would have released them

**How it showed.** 150 messages of 1 MB, each leading to a signal wait, took up to 40 s and got 127 answers of 504, with no fault. Another process's message took 23 s.

**Cause.** The sender keeps three quarters of its window free of envelopes whose replies may be held. It recognized those by one field, which offers and signals lack, so two large offers filled the window.

**Fix.** The shard says which envelopes may wait (`MayWaitAtBarrier`), and that includes offers. A signal's envelope no longer waits at all. The more envelopes are told to ask again, the longer each rests, so their repeats are bounded too.

**Test.** `TestOffersAtBarriersLeaveRoomForTheEnvelopesThatEndThem` in `internal/shardhost` fails without the fix. The original reproduction now holds.

**Cost.** An offer of over 512 KiB whose instance is not at rest at once is sent a second time, half a second later.

**Review.** An independent review reran the reproduction, and read which envelopes may wait at a barrier. It held.
On 2027-01-08 it got 3 to 18 answers of 504 in four runs of ten on busy cores, two with each of two builds. Every message was acknowledged within 7 s, and in the runs that were traced the 504s came after 2 to 5 s, before any deadline.
So that was not this stall, but the cost of [ending held requests early on a full node](2027-01-08-held-requests-crowd-out-starts.md), which nodes no longer do.
