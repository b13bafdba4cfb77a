# Write sets for a follower that is behind

2027-01-10. This decision stands.

**The problem.** A follower that was slow or had been away ran every command that it had missed. That costs several times as much as taking the rows, so being behind made it slower.
Keeping the log for an absent node was [useless for that reason](2027-01-10-long-copies.md).
