# Completing a task's form rounded ids and dropped values that the user had not touched

**How it showed.** With only a note changed, a 19-digit id was rounded, a member that the form did not show was dropped, and a value outside the options of a select field became null.

**Cause.** form-js converts the values that it shows. The console compared whole variables, and with what it had given to form-js instead of what form-js had made of that.

**Fix.** `console/src/draft.ts` keeps each value as it is stored and as the form shows it, and lays only the changed fields over the stored variables. It follows the items of a list, and ignores what an untouched field does to itself.
A typed number keeps all its digits. An unchanged variable is not sent, so it cannot undo a change that was made while the form was open. A date that was typed just before "Complete" is no longer missed.
A number field still shows a long number rounded, though it stores it exactly.

**Test.** `console/test/forms.spec.ts`. Its cases fail without the fix, and the reproduction now holds.

**Cost.** A form's expressions see an integer above 2^53 as a text, unless a number field shows it. They saw it rounded before.

**Review.** An independent review tried some thirty fields with values that they cannot show: untouched, hidden, revealed and tabbed through. A field with computed options that appeared only after the user's first change still lost its value. That is mended, and "a field that appears later…" fails without the mend.
A checklist or tag list that the user did change still dropped the items that it does not offer. Another independent review mended that, and "a list of options that the user changes…" fails without the mend.
A fourth tried checklists in a browser with duplicates, numbers, objects, nested keys, rows of a list and options that change. A stored item that was offered only later could not be removed. That is mended, and "a stored item that a list of options offers only later…" fails without the mend.
Such an item still appears without a tick. It is kept, like any value that the user has not touched, until the user ticks it and clears it again.
The missing tick is misleading but breaks no promise, since the form still stores only what the user changes, and [the console's page](../../docs/console.md) warns of it.
A fifth tried 18 cases of such items in a browser: long numbers, duplicates, nested keys, rows, hidden fields, tag lists and options that are withdrawn again. All held, but for another fault.
If a list's options were computed and its variable was no list, such as null, it could not be ticked or the form was not drawn. It now starts empty, and "a list with computed options can be filled in…" fails without that.
A sixth saw that test fail without the mend, and gave checklists and tag lists nine values that are no list: at the top, under nested keys, in rows, and in fields that are hidden or revealed. Each could be filled in, and each untouched value was kept.
A required list still asks for a choice. In a variable that the user changes, the browser puts an object's members with numeric names first, which alters no value.
