# A start that was repeated after a deployment got no instance key

**Found by** the independent check of the connectors at 5e338119.

**How it showed.** The reply was 200 without `processInstanceKey`. 41c8fb7b gave the key.

**Cause.** The start named its version, which counts as content.

**Fix.** Only records name the version of a plain start.

**Test.** `TestARepeatedStartGetsItsKeyAfterANewVersion`.

**Cost.** A call that races with a deployment may start the newer version.
