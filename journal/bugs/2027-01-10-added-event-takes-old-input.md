# An event that a migration adds takes an input from before the upgrade again

**Found by** an independent check of the connectors' rules across a real upgrade.

**How it shows.** Under `a46fcb10` an instance takes calls 1 and 2. After the upgrade it is migrated in the advised way, to a model with the old and a renamed event on one webhook.
It takes 2 again from the buffer, and 1 when that is repeated. `a46fcb10` does the same with that migration, but it did not advise it.

**Cause.** That release neither [marked an input's messages](2027-01-10-added-event-takes-input-again.md) nor noted the definition under which an instance took one.

**Fix.** A shard keeps the time of its conversion to format 5, and [refuses such a migration](../2027-01-10-old-repeats-run-out.md) until the message's time to live and a dedup window have passed.

**Tests.** `added_event_takes_old_input.py` in `e2e/testdata/upgrade` failed before. `added_event_after_window.py` shows that the refusal ends.
