# A process got another's variables

**Found by** the independent check of the connectors at 41c8fb7b.

**How it showed.** Of two processes that catch one message from one topic, one gets the other's variables instead of its own.

**Cause.** Of two writes with one name and key, only the first was made.

**Fix.** The one message has each element's variables, also for the elements of other groups on the topic.

**Test.** `TestKafkaGroups`.

**Cost.** As for [old-version-loses-its-key](2027-01-09-old-version-loses-its-key.md).
