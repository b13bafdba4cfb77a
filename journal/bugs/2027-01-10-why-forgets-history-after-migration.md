# `why` forgot the history after a migration

**Found by** an independent check of `7db3989f`, on real nodes.

**How it showed.** `millrace why` called a stuck shipment unusual. After a migration it said "no fault was found" and "too few other runs", although `millrace stats` showed 200.

**Cause.** It compared a wait only with the runs of the instance's present version.

**Fix.** If fewer than ten of those have completed, it takes the runs of all versions of the process, in the instance's tenant. That also serves the first instances after a deployment.

**Cost.** One more read of all shards in that case.

**Test.** `TestWhyComparesAWaitWithThoseOfEarlierInstances` in `e2e`.
