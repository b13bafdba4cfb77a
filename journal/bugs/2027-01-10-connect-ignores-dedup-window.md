# A consumer relied on a longer dedup window than the cluster had

**Found by** reading, once the window had become a setting that changes at run time.

**How it showed.** With a window of an hour, a consumer sent a batch again two hours after a crash, instead of stopping its partition.

**Cause.** It went by its own `--dedup-window`. Under `millrace up` and `dev` that was always 24 hours.

**Fix.** It reads the windows with the deployments, and its flag can only shorten them. See [the decision](../2027-01-10-where-an-input-goes.md#the-dedup-window).

**Test.** The subtests "a record that might be doubled waits if the cluster's dedup window …" of `TestKafkaConnectors`.

**Cost.** A batch from around a change of the setting is trusted only for the shortest window that the cluster has had.
