# A poll for several tenants could stop waiting in some

**Found by** trying the [leads on security](../runs/2027-01-09-leads-on-security.md).

**How it showed.** It was read from the code, and shown only by its test.

**Cause.** While the poll fetched in one tenant, a tick could drop its empty line in another. If the fetch brought nothing, the poll went back to a line that no job reaches.

**Fix.** It looks each line up again.

**Test.** `TestAPollThatGotNothingInOneTenantWaitsInAllAgain`.

**Cost.** None.
