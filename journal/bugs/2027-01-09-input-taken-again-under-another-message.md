# An instance took one call under two versions' messages

**Found by** `TestAnInstanceTakesOnceWhatItsConnectorAccepts`, when it was first run.

**How it showed.** A wait with a connector took a call, and the next wait, which had none, took it again. So did a wait after two migrations.

**Cause.** The messages of one input name each other as alternatives, with three gaps. A wait without a connector neither looked at
them nor noted what it took. A receiver that is there only for migrated waits did not name its own message. And a taking was noted under the
element's id, which a third version did not know.

**Fix.** Every wait goes by the alternatives, which include the receiver's own message. The element's id counts only where a sibling gets the same message.

A thousand seeds then showed six repeats that were taken again after a deployment, because the first taking had had no alternatives and left no note.
Now any call with an `Idempotency-Key` is noted, and so are its alternatives, since an older message cannot name a later one. Weighing that showed a loss too: the note stood for a message's id, so an instance that had taken an old version's
message, and was migrated, declined all new calls to which that version gave the same id. The note now includes the input's digest.

**Test.** The same, and `TestAMigratedInstanceGetsNewCallsThatShareAnOldMessageID`.

**Cost.** A small row for each such call that an instance takes, and one for each version whose message differs.
