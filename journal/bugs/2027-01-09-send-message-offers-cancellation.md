# send-message-offers-cancellation

- **Found by** the independent check of the console at 41c8fb7b.
- **How it showed.** Send message proposed an interrupting message.
- **Cause.** It took the first wait.
- **Fix.** It proposes a message only if that is the one at which the instance stands, and names the others.
- **Test.** "Send message proposes the awaited message" in console/test/offers.spec.ts.
- **Cost and limits.** None.
