# form-feel-differs

- **Found by** the independent check of the console at a46fcb10.
- **How it showed.** `(date(to) - date(from)).days * price` stored 0 for 400, a required field stayed hidden, and a dozen functions gave null.
- **Cause.** form-js has its own FEEL, of which only the arithmetic had been corrected.
- **Fix.** The node evaluates all of a form's FEEL. See [the decision](../2027-01-10-one-feel-in-forms.md).
- **Test.** "a form stores what the engine computes" and the next test in console/test/feel.spec.ts.
- **Cost and limits.** A form with expressions needs its node while it is filled in.
