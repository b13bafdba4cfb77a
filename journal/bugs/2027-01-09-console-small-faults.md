# console-small-faults

- **Found by** the independent check of the console at 41c8fb7b.
- **How it showed.** Lists were cut in silence, typed text was dropped, and long names broke the layout.
- **Cause.** Several small omissions.
- **Fix.** Batches says when it is cut. A browser without a name has no tasks of its own. The session's banner follows a renewal, and a failed sign-out shows. Several variables can be edited at once. `null` gets a plain error, and long names wrap.
- **Later fixes.** A form that has been touched outlasts its page. A more specific rule had taken the search field's padding, so its text ran under the shortcut's sign. Forms take the console's colours. Lists say when `partialInstances` has cut them.
- **Test.** See [the table](../2027-01-09-console-faults-and-tests.md).
- **Cost and limits.** Each form that is begun and not completed stays in memory until the console is reloaded. Batches has no paging.
