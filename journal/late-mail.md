# What late mail did to the shards

Date: 2027-01-01
Status: current

Mail between shards comes at least once and in any order, and neither side keeps a channel for the
other. Scripts that move each mail by hand showed where "a repeat changes nothing" was not yet true.

## Ghosts

When the news of a wait's closing overtakes that of its opening, the mailbox queues a wait that is
gone. That was meant to cost one needless offer. But the instance's shard stayed silent while its
closing was unconfirmed, although that closing had already arrived, so the lane waited for ever. It
now sends the closing again.

A ghost in a mailbox that gets no message stayed for good. We considered a tombstone for each closed
wait, and a review of every wait after a minute; both make the common path pay, a row or a mail for
each wait. Instead a shard keeps one number, the latest opening time of any wait whose closing it was
mailed. Only an opening that is no later can be a ghost, and only such a wait, if it is still queued a
minute later, is asked.

A late copy of a registration can likewise put a shard back in a signal's directory. Epochs of different
shards cannot be compared, so the same trick does not work. The copy must be over a minute late, and
the next broadcast removes the row, so we left it.

## Late waits

A wait that is heard of late may have a claim to letters that a later one skipped as expired. A lane
remembered only where it first skipped, so with 100,000 letters since then `BenchmarkLateWait` took
153 ms a round, against 72 µs on a fresh key. With a mark for each of the last eight seconds in which
skipped letters expired, it takes 69 µs and 92 µs. A wait that is older than all the marks still
walks from the first.

## What is left

- If one instance has two waits for the same name and key, and a message expires between their
  openings, the order of messages and the claim of the older wait conflict when its news is the slower.
  The claim wins: the instance takes the older message second.
- A publication did not wait for the signal waits that a waiting instance opens on taking it.
  [Now it does](signal-detour.md#waits-that-a-message-or-a-signal-opens).
