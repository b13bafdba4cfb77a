# form-computes-from-stale-value

- **Found by** the independent check of the console at 41c8fb7b.
- **How it showed.** Typing 1000 key by key stored a gross of 1025 for 1250.
- **Cause.** form-js computes each expression once for a change, after the next frame and in no order.
- **Fix.** computed.ts computes the fields until none changes, after each change and before the completion.
- **Test.** "expressions that use each other" in console/test/forms.spec.ts.
- **Cost and limits.** None.
