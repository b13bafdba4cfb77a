# stale-dialog-undoes-migration

- **Found by** the independent check of the console at 41c8fb7b.
- **How it showed.** An open dialog moved an instance back from version 3 to 2.
- **Cause.** A dialog keeps what was on the screen when it opened.
- **Fix.** Migrate and Modify read the instance again, and refuse if its version has changed.
- **Test.** "an open dialog does not undo a later migration" in console/test/offers.spec.ts.
- **Cost and limits.** The API has no conditional write, so a migration between that read and the write is still missed.
