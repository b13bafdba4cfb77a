# console-small-faults

- **Found by** the independent check of the console at 41c8fb7b.
- **How it showed.** Lists were cut in silence, typed text was dropped, and long names broke the layout.
- **Cause.** Several small omissions.
- **Fix.** Batches says when it is cut. A browser without a name has no tasks of its own. The session's banner follows a renewal, and a failed sign-out shows. Several variables can be edited at once. `null` gets a plain error, and long names wrap.
- **Test.** console/test/offers.spec.ts and console/test/tenants.spec.ts. The notice of Batches has no test.
- **Cost and limits.** Still open: leaving a task drops what was typed, the header can overlap at 1280 px, and a form is white in dark mode.
