# A clock that was read for the first time confirmed a jump of all clocks

**How it showed.** Found in the review of lone-clock-jump. All three clocks of a group jumped a year ahead, and a node that had not yet read its peers' clocks believed that at once. In a large cluster, a leader meets such peers after a move or an election.

**Cause.** Only a clock that was seen to jump was put on probation, and any other could bear the new time out.

**Fix.** A clock that is first read while the node's own is on probation shares what is left of that probation, if it is ahead too.

**Test.** `TestAClockThatIsFirstReadAfterAJumpDoesNotConfirmIt` in `internal/transport/mesh/clock_test.go` fails without the fix.

**Cost.** A node whose clock is put forward before it has read any peer's has no agreed time for up to a minute. The other replicas do, and lead meanwhile.

**Review.** An independent review read the fix, and tried no new fault against it. Its test failed with the fix disabled. Another independent review started each node in turn out of reach with a wrong clock, corrected it before its first reading of the others, and killed another node during the probation. No timer was 5 s late in 90 runs.
