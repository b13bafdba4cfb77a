# Slow nodes accept a storm of costly steps

- **Found by** the independent audit of the tests that changed before 41c8fb7b.
- **Showed as** instances that moved on up to 191 s late, on simulated nodes of a twentieth of the usual speed. The test of refusals had overridden its slow plan.
- **Cause:** a leader that has applied only small entries takes its speed to be the usual one.
- **Fix:** none. The bug is open. Admission would have to go by a measured speed.
- **Test:** `TestSlowNodesRefuseStartsBeforeTheStepsAfterTheirTimersWouldBeLate` is an expected failure. Every accepted instance must still end.
