# Statistics counted a hold as a run

**Found by** an independent check of `7db3989f`, on real nodes.

**How it showed.** After a hold of 3 s by `holdBefore`, the statistics gave the script `=1` a run of 3,018 ms, and a terminated run for a token that never entered it.

**Cause.** A token is held after `ELEMENT_ACTIVATED`, from which its run counted.

**Fix.** A run counts from the end of its token's last hold, and a token that is terminated while held has had no run. That goes for held signal throws and deep calls too.

**Cost.** An instance snapshot has about 12 more bytes for a token that has been released. One of an earlier release lacks them, so such a run still counts from its activation.

**Test.** `TestARunCountsFromTheEndOfItsHold` in `internal/view`.
