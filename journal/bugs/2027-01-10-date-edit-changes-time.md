# Changing a date changes its time

**Found by.** An independent check of 7db3989f. 12:07 was stored as 12:00, and a value with a zone's name was shown as empty.

**Cause.** form-js rounds a time to the field's interval as it shows it, drops seconds, and cannot read a zone's name.

**Fix.** `MomentField` shows the time as it is and keeps its seconds. Any value that a field cannot show is named below the form.

**Cost.** An edited value has the form's format, without the zone's name.

**Test.** `console/test/one-set.spec.ts`.
