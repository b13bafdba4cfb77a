# Open bugs that the checks of the fixes found

The independent checks at 5e338119 showed each on real processes. None has a test yet. The first and third also show at 41c8fb7b, and the others are regressions.

- **renamed-start-drops-batch.** A deployment that renames a Kafka start event's message makes the rest of the current batch start nothing, and its records are committed.
- **plain-urls-now-fail.** Some harmless inputs of the REST connector get an incident: a null in `string join`, `items[1].href`, or a variable named like the input.
- **adjacent-variable-unescaped.** In a connector's URL `base + id`, the id is not escaped.
- **webhook-repeat-not-renewed.** A repeated webhook call does not renew its expired message, and after a deployment its reply lacks the instance's key.
- **unreadable-model-stops-connect.** Webhooks answer 503 if the token of `connect` has `monitor` and cannot read every process.

## Causes, by reading, and fixes to try

1. `consumer/send.go` takes any acknowledged publication for done. Refuse one that would start nothing, and plan again. After a crash of `connect`, 41c8fb7b stopped instead.
4. `feel/outline.go` assumes a delimiter for each item, `guard/trace.go` does not accept a match of a whole string, and `connector/inputs.go` refuses a hidden variable.
