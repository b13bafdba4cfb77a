# A form that was opened again had the variables of the first visit

**Found by** the independent check of the fixes at d4478482.

**How it showed.** It stored a total of 200 for an amount of 9,000. Keeping forms, for console-small-faults, had caused that.

**Cause.** The kept form was preferred to the variables that had just been read.

**Fix.** It is given up if those differ, and the page says so.

**Test.** "a form that is opened again has the present variables" in console/test/forms.spec.ts.

**Cost.** What was typed is then lost.
