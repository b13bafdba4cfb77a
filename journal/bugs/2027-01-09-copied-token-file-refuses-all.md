# A file of tokens that was copied in place got every caller refused

**Found by** trying the [leads on security](../runs/2027-01-09-leads-on-security.md).

**How it showed.** While the file was rewritten again and again, 58 of 230 requests got 401.

**Cause.** A node took the empty file for a revocation of all tokens, until its next reading.

**Fix.** A file that lacks one of its tokens is read again for up to 300 ms. Files are read twice a second, so a revocation still takes under one.

**Test.** `TestAFileThatIsCopiedInPlaceRefusesNobodyAndAnEmptyOneEverybody`.

**Cost.** Tokens and certificates are read twice as often. A copy that takes longer still refuses callers.
