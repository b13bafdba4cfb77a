# A variable's escaped name could make replicas differ

**How it showed.** It was found by reading, while jobs were made to index their variables. No run has shown replicas that differ.

**Cause.** A scope that has been written once keeps that document as it came, and gave it out unchanged. A large one that is read often gets an index, which writes names with the
fewest escapes. Only the leader serves readers. So a name such as `caf\u00e9` could reach a child's journal or an instance snapshot in one spelling on the leader, and in another on a
replica that ran the entry itself. The variables meant the same, but the rows differed.

**Fix.** A document is given out unchanged only if it has no escape.

**Test.** `TestOneDocumentIsTheSameInEitherFormHoweverItsNamesAreEscaped` in `internal/process/store_test.go`.
