# A new token spoiled the one before it

**How it showed.** An editor left the file of tokens without its last newline. After `millrace token`, both the last token and the new one got 401, and a node would not start with that file.

**Cause.** The new line was appended to whatever the file ended with.

**Fix.** A newline is written first if the file lacks one.

**Test.** `TestATokenGetsItsOwnLineInAFileThatLacksItsLastNewline` in `internal/security/auth/tokens_test.go` fails without the fix.

**Cost.** None.

**Review.** No fault was found by reading, and the test fails without the fix. A file that the command may write but not read is appended to as before.
