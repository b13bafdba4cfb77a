# An event that a migration adds takes an input from before the upgrade again

**Found by** an independent check of the connectors' rules across a real upgrade. It is open.

**How it shows.** Under `a46fcb10` an instance takes calls 1 and 2. After the upgrade it is migrated in the advised way, to a model with the old and a renamed event on one webhook.
It takes 2 again from the buffer, and 1 when that is repeated. `a46fcb10` does the same with that migration, but it did not advise it.

**Cause.** That release neither [marked an input's messages](2027-01-10-added-event-takes-input-again.md) nor noted the definition under which an instance took one.

**Not tried.** A shard could refuse to add a route of the same source to an instance from before the upgrade, until a dedup window and the message's time to live have passed.
It would have to keep the time of its conversion to format 5. The advised migration would then be unavailable for about a day.

**Test.** `e2e/testdata/open/upgrade/added_event_takes_old_input.py`, which is expected to fail.
