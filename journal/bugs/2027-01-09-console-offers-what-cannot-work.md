# console-offers-what-cannot-work

- **Found by** the independent check of the console at 41c8fb7b.
- **How it showed.** Move timer, Cancel, Send and Deploy were offered where they are refused, and a subprocess hid Modify's variables.
- **Cause.** The buttons did not look at the kind of timer, the caller or the role.
- **Fix.** Those are left out. Modify warns of a local copy, and a batch cancellation says that it takes no called instance.
- **Test.** console/test/offers.spec.ts and console/test/tenants.spec.ts.
- **Cost and limits.** None.
