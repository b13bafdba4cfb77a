# form-stores-outdated-sum

- **Found by** the independent check of the console at a46fcb10.
- **How it showed.** Another client changed `rate` from 0.25 to 0.1 while a form was open, and the instance ended with that rate and the old VAT.
- **Cause.** The completion checked only the variables that it wrote.
- **Fix.** It also checks and expects those that the form's expressions name, including absent ones. After a change the form takes the new values, computes again and sends nothing.
- **Test.** "a form is computed again" and the two next tests in console/test/feel.spec.ts.
- **Cost and limits.** Beyond 300 KB, values are checked just before the write, but are not part of its condition.
