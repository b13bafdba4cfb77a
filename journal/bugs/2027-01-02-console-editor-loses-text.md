# The variable editor lost what was typed when the instance got another variable

**How it showed.** The old value came back as soon as the instance had a new variable that sorts earlier.

**Cause.** The rows had no keys, so the editor was made anew in another row.

**Fix.** Each row has its name for a key.

**Test.** "the editor keeps what was typed…" in `console/test/slips.spec.ts`. It fails without the fix.

**Cost.** None.

**Review.** An independent review let the read of local variables fail, or answer without their shard, while the instance changed. That closed their editor and lost its text. The last answer now stays, and "the editor of a local variable keeps…" fails without that.
A third read that mend, and checked in the source that the answer which stays cannot appear on another instance's page.
A fourth kept two editors open in a browser through an incident, a suspension, a migration, a new scope, 300 new variables, a change of the edited values, and failures of three kinds of read. Both kept their text, and neither appeared on another instance's page.
