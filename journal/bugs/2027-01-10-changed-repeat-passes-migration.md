# A repeat with another content was taken again after a migration

**Found by** an independent check of the [connectors' rules](../2027-01-10-fixed-identity-and-route.md), on three real nodes.

**How it showed.** A webhook's message had its id from `=request.body.id`. An instance took call 1, and was migrated in the advised way to a model with the old and a renamed event.
The sender repeated the call with `"attempt": 2` in its body, and the instance took it again.

**Cause.** The [mark of an input](2027-01-10-added-event-takes-input-again.md) comes from its content or its `Idempotency-Key`, and not from the model's id.

**Fix.** An instance also notes the name, key, id and connector of a message that it takes. A message names the input's others that have the same id, and is declined if one of those is noted under an earlier definition that would not have got this one.
A mark from the id alone was rejected by argument: "paid" and "shipped" may share an order's number, and the second would be lost.

**Limit.** Once the old version is deleted, nothing can say whether its connector would accept the call. A changed repeat then counts as new, and the manual says to keep that version.

**Tests.** `TestAnEventThatAMigrationAddsTakesNoRepeatWithAnotherContent`, and `TestAnEventThatAMigrationAddsTakesAnotherInputWithAnIDThatItsInstanceHasHad` against the loss.

**Cost.** One more small row for each message with an id from the model that an instance takes.
