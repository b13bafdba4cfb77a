# same-version-replays-differently

**Found by** the independent check of the core's fixes after 4b37015e.

**How it showed.** A later commit opened a data folder of 4b37015e, and replayed its log under its own rules. Thirty completed instances had other journals afterwards.
An upgrade from 41c8fb7b changed none.

**Cause.** Cluster version 3 stays open until it is released, so its development builds share a number but not their rules.

**Decision.** No release is affected, and this stays so. A version for each development build would make every later release carry one more program.
A stamp that refuses such folders would be safer for people who run development builds, and was not built. The manual tells them to go by a backup.
