# Strangers can delay a first sign-in

**Found by** reading [sign-in-starved](2027-01-02-sign-in-starved.md), of which it is the rest.

**How it showed.** Ten addresses used up a node's allowance, and one stranger uses up that of its own address.

**Cause.** Only the provider can tell a made-up code from a real one, and the node bounds what strangers can make it ask.

**Fix.** In part. Half of the allowance is kept for the first request of each address in a second, so it now takes 105 addresses. A stranger at the person's own
address remains. A signed cookie would not help, since anybody can fetch one. Without the bound, strangers could have the provider block the node. A trusted proxy's
header would help behind that proxy alone, and needs a new setting, so it was not built.

**Why no fix exists.** Before a first sign-in, a browser has only what the node gives to anybody, and a code that is opaque to all but the provider. So a stranger at the same address can send requests that look the same, and the node
must ask the provider once for each that it wants to judge. If it asks at most B times a second, a person among N such requests a second is served with a probability of at most B/(N+1), under any rule. Without a bound of the node's own,
B is the provider's, and strangers would use it up for the renewals of those who are signed in too. Only more knowledge escapes this: a proxy's header, or a provider that signs its redirect. Both depend on how a site is set up.

**Test.** `TestStrangersAtDozensOfAddressesDelayNobodyElsewhere`. `TestAStrangerAtAPersonsOwnAddressDoesNotDelayASignIn` is expected to fail.

**Cost.** Behind a few proxies, a node takes 100 first sign-ins a second instead of 200.
