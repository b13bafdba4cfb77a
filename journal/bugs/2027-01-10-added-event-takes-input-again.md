# An event that a migration added took an input again

**Found by** following the advice of the new refusal of migrations, on the same webhook.

**How it showed.** An instance took calls 1 and 2 under the old message, and was migrated to a model with both the old and a renamed one. It then took 2 from the buffer, and 1 when that was repeated.

**Cause.** Each version's message is stored apart, and nothing said that two were one input.

**Fix.** All messages of an input have one mark. An instance notes under which definition it has taken that, and declines a further message of it unless that definition would have taken this too. Declining only where it lacked the route was tried first, and the random test failed 7 of 120 seeds: an event whose condition a migration widens is as good as added. See [the decision](../2027-01-10-fixed-identity-and-route.md).

**Test.** `TestAnEventThatAMigrationAddsTakesNoInputThatTheInstanceHasHad`.

**Cost.** Ten bytes in a connector's message, and a small row for each that an instance takes, as a46fcb10 had for records and for calls with a key.
