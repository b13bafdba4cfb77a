# console-overwrites-concurrent-change

- **Found by** reading the console's manual at 41c8fb7b.
- **How it showed.** A change or a claim between the console's check and its write was overwritten without a warning.
- **Cause.** The API had no conditional write.
- **Fix.** Both writes name the values and the assignee that the check has read. After a 409 the console checks again, and warns. A condition on the journal's version was weighed and not built, because a busy instance would never meet it.
- **Test.** console/test/races.spec.ts.
- **Cost and limits.** The request carries the old values too. Those beyond 300 KB are left out, and so are all in a browser that rounds long numbers.
