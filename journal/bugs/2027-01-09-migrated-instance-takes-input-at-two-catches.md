# One call passed two catches of a migrated instance

**Found by** the independent check of the connectors at 844ca29d. 41c8fb7b shows it too.

**How it showed.** Two successive catches had one connector and one message, which a new version renamed. Migrated at the first, the instance took one call under both names.

**Cause.** Alternatives were kept apart by element whenever a sibling got the same message, although those two compete for it.

**Fix.** They are kept apart only if the sibling has that message in a version where this element has another.

**Test.** `TestSiblingsTakeACallAsOftenAsTheirVersionHasMessagesForIt`.

**Cost.** None.
