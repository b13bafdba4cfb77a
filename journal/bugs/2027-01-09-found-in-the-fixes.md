# Open bugs that the checks of the fixes found

The independent checks at 5e338119 showed each on real processes. None has a test yet. The first and third also show at 41c8fb7b, and the others are regressions.

- **renamed-start-drops-batch.** A deployment that renames a Kafka start event's message makes the rest of the current batch start nothing, and its records are committed.
- **repair-passes-second-correction.** During a suspension, an incident's resolution can pass a second write of a variable that a conditional event watches, and use the first value.
- **ended-item-bequeaths-expired-message.** An expired message can reach a later wait if a completion condition ended its multi-instance item after a resumption.
- **plain-urls-now-fail.** Some harmless inputs of the REST connector get an incident: a null in `string join`, `items[1].href`, or a variable named like the input.
- **repair-replay-drops-queued-result.** What a script computes after a repair during a suspension can overwrite a queued result or message, and an ending instance can get a stale value back.
- **adjacent-variable-unescaped.** In a connector's URL `base + id`, the id is not escaped.
- **webhook-repeat-not-renewed.** A repeated webhook call does not renew its expired message, and after a deployment its reply lacks the instance's key.
- **unreadable-model-stops-connect.** Webhooks answer 503 if the token of `connect` has `monitor` and cannot read every process.

## Causes, by reading, and fixes to try

1. `consumer/send.go` takes any acknowledged publication for done. Refuse one that would start nothing, and plan again. After a crash of `connect`, 41c8fb7b stopped instead.
2. `requests/requests.go` parks a write whenever a check is owed. Park only if the condition is true, and let no repair pass a parked write.
3. `messages/wait.go` leaves the claim of an ended item to any later wait. End it at the closing cause's time. Seed 13456 of `TestShardsActLikeOneMachine` has this shape.
4. `feel/outline.go` assumes a delimiter for each item, `guard/trace.go` does not accept a match of a whole string, and `connector/inputs.go` refuses a hidden variable.
