# A checker that does not trust the engine

**The problem.** Most promises are about order and time: a signal is owed to a wait that was open, a
message to one that opened in time, a timer is neither early nor late. The journals have times, but they
are the engine's, and a checker that believes them cannot catch a wrong clock.

**What was chosen.** Each event gets an interval from what clients alone saw: after its cause was sent and
after any read that lacked it; by the first acknowledgement, read or job that showed it. Nearly every rule
is then a comparison of intervals. The engine's stamps are used only against it.

Giving whole histories to Porcupine was considered and not built. A journal already fixes the order of an
instance's events, so there is nothing to search, and "not linearizable" says less than "this read missed
that event". Porcupine gets the two places where no journal has the order: business ids and message starts.

Liveness is a table of 50 ms ticks made from the fault log. With overlapping faults and grace periods that
run only while a replica can reach its fellows, a table is easier to get right than arithmetic on intervals.

**What was wrong at first.**
- The checker called every 504 with a live majority a failure to ride out a change of leader. Seed 12 had
  four, each given within a second to a start that competed for a business id. A forward had been lost, and
  the contract then forbids a refusal. For a while a prompt 504 was allowed there. The engine has since made
  such refusals final, and the allowance is gone.
- It guessed how journals show a message start, the inbox and a job's back-off, and now follows docs/models.md.
- It ignored the engine's stamps while any clock was wrong, and so reported 947 ms as the greatest lateness of
  a run in which a majority was paused for 8 s. A stamp now counts whenever it is not in the future.
- `net/http` sends a request with an `Idempotency-Key` again by itself when a connection breaks. That would
  have recorded an unknown outcome as a refusal, so it is switched off.

**Cost.** Six minutes at `--rate 300`, as many stories as an hour at the default rate, left 180,349 instances
and a record of 918 MB. On eight shared cores, reading the cluster back took 77 s, and the check 16 s and 3.2 GB.
