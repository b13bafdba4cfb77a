# inclusive-joins-exhaust-run

- **Found by** the independent check of the fixes to the core at 4bac5c8d.
- **How it showed.** One token through 150 inclusive forks and joins, or 400 items through 20, stopped with `RUN_TOO_LONG`.
- **Cause.** A new check searched the model upstream of every join at every fork, and was charged for that.
- **Fix.** The parser marks once which joins each element leads to.
- **Test.** `TestOneRunPassesManyInclusiveJoins`.
- **Cost and limits.** 32 bytes for each element that leads to an inclusive join, and one search for each join when a model is parsed.
