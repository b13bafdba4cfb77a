# A review of the proofs of the fault model's limits

An independent review at 3db62d0f read each proof against the contract. It has not read the changes in the last column.

| Limit | Verdict | What followed |
|---|---|---|
| [reboot-beside-dead](bugs/2027-01-02-reboot-beside-dead.md), [two-older-copies](bugs/2027-01-02-two-older-copies.md), [trusted-older-disk](bugs/2027-01-09-trusted-older-disk.md), [given-up-nodes-serve-again](bugs/2027-01-09-given-up-nodes-serve-again.md), [machine-restored-with-mark](bugs/2027-01-02-machine-restored-with-mark.md), [lone-founder-goes-on](bugs/2027-01-02-lone-founder-goes-on.md) | They hold. | |
| [lost-disk-beside-reboot](bugs/2027-01-09-lost-disk-beside-reboot.md) | It holds, but shards also waited where it does not apply. | [That is mended](bugs/2027-01-09-testament-unknown-to-follower.md). |
| [most-clocks-wrong](bugs/2027-01-09-most-clocks-wrong.md) | It holds for one node or three. | For more, it now rests on how the guarantees define time. |
| [loopback-seeds-found-again](bugs/2027-01-02-loopback-seeds-found-again.md) | It holds while a first start on loopback needs no order. It left `--restore` out. | That has its own argument now. |
| [two-restores-share-keys](bugs/2027-01-02-two-restores-share-keys.md) | It does not cover a full disk, or 128 claims. | Both stop the restore. |
| [accepted-loss-delivers-again](bugs/2027-01-09-accepted-loss-delivers-again.md) | It holds only if the taker has lost the delivery too. | The rest is [an open bug](bugs/2027-01-09-accepted-loss-doubles-message.md). |
| [bad-memory-spreads](bugs/2027-01-09-bad-memory-spreads.md) | It proves another claim. | It is listed as a choice, with a test that is expected to fail. |
| [fence-blocks-majority](bugs/2027-01-02-fence-blocks-majority.md) | It proves a trade-off, and not that no fix exists. | It stays an open bug. |

The review accepted the changed tests, apart from the exhaustive searches, most of which no longer tried a wipe without a testament. They now try both.

Two leads of that check have not been reproduced. At 20 Mbit/s, a repeated deployment of 3.8 MB got 504 for 40 s while the links carried 200 MB. And a wiped node once wrote a part of a backup that had just been deleted, which stopped a later `--restore`.
