# Markup grew sixfold

**Found by** the independent check of the connectors at 41c8fb7b.

**How it showed.** Angle brackets are escaped to six bytes each, so a reply of 400 KB of XML fails its job, and with HOW=export a legal event ends the Kafka export for good.

**Cause.** `json.Marshal` escapes `<`, `>` and `&`.

**Fix.** Connectors and exports encode without that.

**Test.** `TestMaskingSparesWhatTheModelWroteAndFindsANumber`.

**Cost.** None.
