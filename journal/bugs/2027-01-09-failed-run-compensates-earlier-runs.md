# One run of an event subprocess compensates all the earlier ones

**Found by** the independent check of the models at 954f2048. `41c8fb7b` compensates only the run that throws.

**How it showed.** Three messages each made a booking in a non-interrupting event subprocess. The third threw a compensation, and all three bookings were cancelled.

**Cause.** A completed event subprocess now hands its completions to the scope around it, and a throw inside one compensates that scope too.

**Fix.** Such a throw leaves out what lies inside its own event subprocess. The earlier runs stay for a throw from outside.

**Cost.** The event has a flag for this, so that stored journals fold as they did.

**Test.** `TestARunOfAnEventSubProcessCompensatesNoEarlierRun` in `internal/process`.
