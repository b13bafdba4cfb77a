# A narrower token moved the cursors past other tenants' events

**Found by** the independent check of access at 41c8fb7b.

**How it showed.** An exporter with a plain read token is accepted by the database of an export of all tenants, and moves its cursors past the other tenants' events, which are never exported.

**Cause.** All tenants and the default one alone had the same description, which was compared only at the start.

**Fix.** Each page of the feed says what it covered, and a target takes only pages of its own scope.

**Test.** `TestPostgresRefusesACopyThatMaySeeOtherEvents`.

**Cost.** The table `millrace_export`, and `scope` in Kafka's cursors.
