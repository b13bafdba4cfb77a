# A modification could complete a subprocess that had never been entered

**How it showed.** Random repairs activated a subprocess with a start listener and an element inside it in one request. The element ran at once. Its end completed the subprocess, or replaced the listener's job of an ad-hoc one, whose boundary events then never listened.

**Cause.** An activation is refused inside a scope that has an incident or waits for a listener. A scope that the same request activates is entered only after that check.

**Fix.** The dry run refuses the request if such a scope is held up once it has been entered.

**Test.** The last model of `internal/process/testdata/scenarios/modification`, which fails without the fix. `FuzzRandomRepairs` has the seed 5388, which showed it.

**Cost.** None.

**Review.** An independent review read the fix, and saw its test fail with the heart of the fix removed.
A third ran 8,500 further seeds of `FuzzRandomRepairs`, and none of them failed.
