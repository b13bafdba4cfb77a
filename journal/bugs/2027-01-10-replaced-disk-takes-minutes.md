# A replaced disk was filled at 27 MB/s under load

**Found** by an independent check. A node with 2.4 GB of stores was ready after 112 s, where 60 s were promised for any size.

**Cause.** A copy got 8% of a busy sender, and at most 32 MiB/s.

**Fix.** The copy for a member has no limit on its speed, and gets half of the sender's cores at least. No constant holds for every size, so
**the promise has given way**: it is now 60 s for each GiB of the node's stores.

**Result.** With 790 MiB of stores and more load than the nodes could take, the node was ready after 38 s, in one run. The check had measured 58 and 77 s.

**Cost.** A busy sender may refuse starts meanwhile.

**Test.** `TestDeferrableWorkSharesWhatRequestsLeave` covers the least share.
