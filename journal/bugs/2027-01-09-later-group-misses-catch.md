# A later group's records reached only its start event

**Found by** the independent check of the connectors at ea5388cd.

**How it showed.** A process that starts on a message and then collects it got the first record of each key.

**Cause.** The message that [such a process gets of its own](2027-01-09-later-group-starts-nothing.md) named the start event alone.

**Fix.** It names all elements of the process.

**Test.** A subtest of `TestKafkaStartsAcrossDeployments`.

**Cost.** None.
