# An older version let calls in while the newest lacked a secret

**Found by** the independent check of the connectors at 41c8fb7b.

**How it showed.** If a webhook's id is a secret and the newest version's password is missing, an older version lets calls without a password reach the new instances.

**Cause.** If any secret was missing, the endpoint was filed under the source text of its id.

**Fix.** Each setting is worked out by itself. If the id is what is unknown, the process's older endpoints and all unknown ids answer 503.

**Test.** `TestAnOlderVersionLetsNobodyInWhileTheNewestLacksASecret`.

**Cost.** None.
