# A webhook took its replaced password although `connect` reached nodes that knew the new one

- **Found by** an independent check of 85acfccd, which caused it.
- **How it showed.** Two of six real nodes were cut off from the others, and `connect` reached both sides. Just after a new password was deployed, 6 of 18 calls with the old one got 200.
  The manual allows that only for a copy that reaches nothing but the nodes which the deployment has named.
- **Cause.** Two nodes that are cut off together find the catalog down, and answer from their caches. The client took the first answer that it got.
- **Fix.** After an answer from a cache, the client asks all its nodes. It takes an answer from the catalog, or else the newest cache that has answered within a second.
- **Cost.** While the catalog is down, each read of the inventory goes to all of a copy's addresses, and takes a second if one of them is silent.
- **Test.** `TestTheInventoryIsTheFreshestThatAnyNodeHas` in `client`.
