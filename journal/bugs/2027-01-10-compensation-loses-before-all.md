# Compensation lost the variables of `beforeAll`

**Found by** an independent check of `7db3989f`, on real nodes.

**How it showed.** The `beforeAll` listener of a multi-instance subprocess returned `account`, and each item's task used it. Their handlers got the process's outer
`account` instead, with no incident.

**Cause.** A completed body kept no variables for compensation, because its only one used to be the stand-in for its output collection.

**Fix.** A body keeps all its variables but that stand-in, also those that a client has set there. The completion's event says so, as it does for a subprocess,
so older journals fold as they did, and a body that completed before the upgrade has kept none.

**Cost.** Those variables count towards the instance's limit until they are compensated.

**Test.** `TestHandlersGetTheVariablesOfAMultiInstanceBody` in `internal/node`.
