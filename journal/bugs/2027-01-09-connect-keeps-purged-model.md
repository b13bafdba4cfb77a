# Jobs ran by a purged model

**Found by** the independent check of leads at 41c8fb7b.

**How it showed.** After a purge of millrace dev, a separate millrace connect runs new jobs by the purged model, and stores wrong results.

**Cause.** A key was trusted to name one file for ten minutes.

**Fix.** A job goes by a read of its model that began after it arrived, and inbound connectors by each file's digest. A model that cannot be read for now uses up no retry.

**Test.** `TestAJobGoesByTheModelThatHasItsKeyNow`.

**Cost.** A read from a node, which the jobs of one definition share.
