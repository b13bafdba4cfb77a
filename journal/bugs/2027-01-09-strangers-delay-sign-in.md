# Strangers can delay a first sign-in

**Found by** reading [sign-in-starved](2027-01-02-sign-in-starved.md), of which it is the rest.

**How it showed.** Ten addresses used up a node's allowance, and one stranger uses up that of its own address.

**Cause.** Only the provider can tell a made-up code from a real one, and the node bounds what strangers can make it ask.

**Fix.** In part. Half of the allowance is kept for the first request of each address in a second, so it now takes 105 addresses. A stranger at the person's own
address remains. A signed cookie would not help, since anybody can fetch one. Without the bound, strangers could have the provider block the node. A trusted proxy's
header would help behind that proxy alone, and needs a new setting, so it was not built.

**Test.** `TestStrangersAtDozensOfAddressesDelayNobodyElsewhere`. `TestAStrangerAtAPersonsOwnAddressDoesNotDelayASignIn` is expected to fail.

**Cost.** Behind a few proxies, a node takes 100 first sign-ins a second instead of 200.
