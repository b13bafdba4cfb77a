# Under overload, leaders took their own load for a slow machine

- **Found by** the runs of [a season](../2027-01-10-cost-of-a-season.md), and reproduced by an independent check.
- **How it showed.** One of three like nodes passed its lead to a node that was full too. It then used a fifth of its core for up to 85 s, while that shard's timers got 42 s late.
- **Cause.** A leader compared paces, which were its wall time for each unit of metered work. A node that read cold timers from its disk took twice as long, and so passed for a slow machine.
  Nothing asked whether the other node had time, and the lead then stayed away for two minutes.
- **Fix.** The paces and the three rules that used them are gone. A machine's speed comes from a trial that is the same work everywhere, and a lead passes for load only to a node that is less busy and
  would have less work for its speed. A delay that load can explain is not held against a busy leader unless its rival has that room. See [leads that flow](../2027-01-10-leads-that-flow.md).
- **Cost.** The trials take a thousandth of a core while a node has work, and a Raft message has about 8 more bytes. A machine that is slow only for the engine's kind of work is no longer found by its pace.
- **Tests.** `TestNoLeadPassesToAFullNodeOfTheSameSpeed` in the simulation, and `TestNoLoadMovesALeadAmongLikeMachines` and `TestWhereTheLeadOfABusyNodeGoes` in `internal/raft/leadership`.
