# A repeated call acted twice after a deployment had changed its message

**Found by** reading the first fixes of the connectors.

**How it showed.** A call that was repeated under its `Idempotency-Key` started a second instance, or reached a migrated instance again.

**Cause.** The cluster scopes an id by the process, or by the message's name and key, and a call has no note that says how it was planned.

**Fix.** Before a call that may be a repeat is sent, `connect` asks for the writes that other versions would have made, with `only_repeat`. One that is stored without its successor takes that one's place.

**Test.** `TestARepeatedCallStartsNoSecondInstanceWhateverIsDeployed` and `TestARepeatedCallIsNotTakenAgainUnderAnotherName`.

**Cost.** One more log entry for each version whose message differs, and the call needs that message's shard. A first attempt that is delayed past both the deployment and the repeat is not seen, nor is a message that the token may no longer publish.
