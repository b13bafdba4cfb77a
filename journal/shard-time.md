# Time that one wrong clock cannot move

Date: 2027-01-01
Status: holds for timers; the order of inputs now goes by [one time for the cluster](2027-01-10-one-time.md)

## Problem

A timer must not fire early by the clocks of a majority of its replicas, and a duration must run from no
earlier than the request that caused it, when one clock is wrong by any amount. Shard time never goes back,
so a single stamp from a clock a year ahead would do lasting harm.

## Options

1. **The leader's clock, checked against a follower's within a tolerance.** A clock that is wrong by less
   than the tolerance still fires timers early by that much.
2. **The median of the last readings.** A reading is old by the time it arrives, so the median is behind.
   That is safe for firing, but starts a duration too soon.
3. **Two medians.** Chosen.

## Decision

Every frame carries the sender's clock and echoes the receiver's last frame, which bounds the sender's clock
from both sides at no extra packet. An entry is stamped with two times: one that a majority has surely
reached, by which timers fire, and one that a majority has surely not passed, from which durations run and
which the journal shows. Doubt can then only make a timer late. The leader's own clock is just one of three,
so a leader with a wrong clock can go on leading.

With one replica down, two clocks that differ by more than 750 ms give no stamp, and the shard takes no
writes. Taking the later of the two would let the wrong one drag the shard's time along.

A message's time to live is set by the later time and judged against the earlier one of the wait, so that
doubt never expires a message that had a taker.

## Waiting the doubt out

At first the later time went straight into the journal, so it ran ahead by the doubt. `verify` caught 109 ms, from a
leader whose own clock was twenty years out and whose first reading of a peer had been slow. Waiting a few ticks for a
sharper reading cured that case and no other: the simulation then found 6 ms over jittery links, and a check by hand
75 ms with one replica down and a clock 80 ms fast.

Now the leader notes the later time when it takes a batch, and proposes it only when the earlier time has caught up.
The stamp is then after every request's sending and before the present by both clocks, whichever is wrong. It costs a
wait as long as the doubt, which on a sound network is none. Two excuses in the simulation's rules went with it.

The simulation's random runs hardly notice if an entry is applied while its stamp still lies ahead, because their right clocks may be 2 ms off and their commits are slow.
`TestAQuickCommitShowsNoTimeThatLiesAhead` has exact clocks and quick commits. It failed in 12 of 12 runs when the hold in `applyAfterCommitWait` was taken out.

## Two clocks that differ a little

The tolerance for two clocks was 100 ms, from when a wrong one could drag the time by that much. Twelve virtual machines without
NTP had drifted up to 290 ms apart after an hour. When one lost power, the other two of its cell took no write until it was back, and
timers were 20 s late. Since a leader waits its doubt out, a difference drags nothing and costs only its own length, so the tolerance is now
750 ms: what still fits, twice over, into a timer's 5 s beside an election.

A leader took that wait for overload, and refused a start in 8 of 120 runs with clocks 400 ms apart and seven starts a second. Its scheduler now allows for the wait, as it does for the disk's delay.
One limit remains. A leader logs only about 30 commands of a kind in each batch until it knows their cost. With 100 starts a second and 400 ms between batches, some were still refused in the first two seconds.

## The order of two readings

In [an hour of `verify`](runs/results/verify-hour-third.txt) at `2b35ef2`, one of 94,742 timers counted its duration from 4.5 ms before its request was sent. The leader's clock was 200 ms slow.

A frame carries its sender's wall clock, and says how long the sender held the frame that it echoes. The receiver concludes that the wall clock was read no earlier than the end of that hold.
But the sender read the wall clock first, then took a buffer, and only then measured the hold. If it stalled in between, its clock looked slow by the length of the stall. The bounds did not overlap the
previous ones, so the receiver took them for a jump and believed them until the next frame. Beside two right clocks the median hides that. Beside a slow leader it makes two slow clocks of three.

The logs do not show that particular stall. So we timed the same stretch of code in two minutes of `verify` on six cores. It took over 1 ms eight times, and 5.7 ms at most.

The sender now measures the hold first (`5fe2aa6`). A stall then only widens the bounds, and the fix costs nothing. Ignoring a single reading that looks like a jump would have hidden most of these too, but not a
stall so short that the bounds still overlap, and it would keep wrong bounds after a real jump.

The simulation could not find this, because no time passes there between two statements of the control loop. `TestASenderThatStallsBetweenReadingItsClocksMovesNeitherBound` lets 25 ms pass, and the later bound was 24 ms too early before the fix.
