# form-numbers-inexact

- **Found by** the independent check of the console at 41c8fb7b.
- **How it showed.** 19.95 × 3 was stored as 59.849999999999994, and long numbers lost digits.
- **Cause.** form-js and its FEEL library hold floats.
- **Fix.** decimals.ts rewrites the syntax tree so that operations on numbers use 34 digits, and the draft keeps the exact value beside each float. Asking the node was rejected: a clerk may not evaluate expressions, and each key would cost requests.
- **Test.** "a form computes the numbers that the engine does" and "long numbers are shown" in console/test/forms.spec.ts.
- **Later fixes.** The build gives form-js the same evaluator for conditions and templates. decimal.js has replaced big.js, which has no logarithms. The test is "conditions and templates compute in decimals".
- **Cost and limits.** Each condition is parsed twice.
