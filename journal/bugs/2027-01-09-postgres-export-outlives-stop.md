# The export did not stop while its database was frozen

**Found by** the promise check of 2027-01-08.

**How it showed.** millrace export postgres does not stop on SIGTERM while its database is frozen.

**Cause.** Closing a connection waited for the database.

**Fix.** The sockets are closed when the export is to stop.

**Test.** `TestPostgresTakesACursorFromACopyThatStallsInAPage`.

**Cost.** None.
