# A hashed key of an element could show another instance

**Found by** the project's own reading.

**How it showed.** It was not seen. By [our estimate](../2027-01-08-element-keys.md), one pair among 80 million instances of a restored cluster shares such keys.

**Cause.** A read by key returned the first match. Writes never find an instance by a hashed key.

**Fix.** A read by key that matches in two instances gets 409.

**Test.** `TestAKeyThatTwoInstancesShareIsRefused` in `internal/gateway/rest`.

**Cost.** None.

**Left.** The two keys are still equal, and no computed key can avoid that. After a restore an instance's block can take all but a few of the bits that a key has beside its slot,
so there are more pairs of an instance and a version than keys. Only a stored key for each run would do. That was not built: it would cost a restored cluster two more rows for each eight runs, for good,
and the runs in existing journals would keep the keys that they have been shown under.
