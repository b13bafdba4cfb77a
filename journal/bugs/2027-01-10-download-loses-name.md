# curl saves a document with an accent under its id

**Found by** an independent check.

**How it showed.** `curl -OJ` saved `Rechnung März.pdf` without its name or extension.

**Cause.** The reply had only `filename*`, which curl does not read.

**Fix.** A `filename` in ASCII comes before it, with an underscore for each other character.

**Cost.** None.

**Test.** `TestNoUploadIsServedAsSomethingThatABrowserRuns` in `node`.
