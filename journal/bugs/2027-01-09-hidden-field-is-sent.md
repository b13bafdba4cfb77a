# hidden-field-is-sent

- **Found by** the independent check of the console at 41c8fb7b.
- **How it showed.** A hidden number of over 15 digits was stored.
- **Cause.** Its exact digits were written over the draft's stored variables.
- **Fix.** Exact values are kept apart, and only visible fields are laid over the stored ones.
- **Test.** "a long number in a field that has been hidden again" in console/test/forms.spec.ts.
- **Cost and limits.** None.
