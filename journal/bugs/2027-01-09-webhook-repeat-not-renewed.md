# A repeated call did not renew its expired message

**Found by** the independent check of the connectors at 5e338119.

**How it showed.** The repeat got 200, and did not reach the instance that waited by then. 41c8fb7b renewed it.

**Cause.** Calls were bound by a rule that only Kafka's order needs.

**Fix.** Only records set `NoRenewal`.

**Test.** `TestARepeatedCallRenewsItsExpiredMessage`.

**Cost.** None.
