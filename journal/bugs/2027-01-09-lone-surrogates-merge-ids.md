# Ids that differed in a lone surrogate counted as one

**Found by** the independent check of suspected losses at 41c8fb7b.

**How it showed.** An acknowledged message was dropped as a repeat, or reached another key's instance.

**Cause.** JSON decoders turn every such escape into U+FFFD.

**Fix.** A request with one gets 400, unless it is in a variable's value or in an error message. Refusing those would strand a job whose worker has merely cut a text. An expression that reads such a value still sees U+FFFD.

**Test.** `TestWhatWouldBeMisreadIsRefused` in `internal/gateway/rest`.

**Cost.** None.
