# Another process's consumer group delivered a later record first

**Found by** the independent check of the connectors at 7f921593.

**How it showed.** A group that wanted only the tenth record published it for both processes. The other got 10, 1, 2 and so on.

**Cause.** Whichever group came first published for both, and each orders only its own writes.

**Fix.** [A group publishes only for its own processes](2027-01-09-later-element-takes-shared-message.md).

**Test.** The first subtest of `TestKafkaGroupsThatShareAMessage`.

**Cost.** As there.
