# A failed attempt made a connector drop a result named `error`

**Found by** the independent check of the connectors at 7f921593.

**How it showed.** After one 503 from the service, the instance got only `id` of the result `{error: …, id: …}`. Its test also showed that the whole result was
dropped after an attempt whose error expression had failed.

**Cause.** The variables of a failure become local to the task, and a later result of the same name is written to them and ends with the task. A failure had the variable `error`,
or else the attempt's whole result.

**Fix.** A failure leaves only `millraceError`. Leaving nothing was rejected, since only that variable shows an operator the body of the reply. Error expressions still see `error`.
The variables of a `jobError` are the model's own choice, and stay local like any worker's.

**Test.** `TestAFailedAttemptTakesNothingFromTheResultOfTheNext` in `internal/connect`.

**Cost.** Whatever read the local variable `error`, which no document named, must use the new name.
