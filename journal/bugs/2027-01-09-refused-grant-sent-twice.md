# The sign-in sent a refused code or refresh token twice

**Found by** trying the [leads on security](../runs/2027-01-09-leads-on-security.md).

**How it showed.** It was seen by the independent check of the protocols. A provider may take the second for a theft, and end the session.

**Cause.** The OAuth library tries its other way to authenticate after any failure.

**Fix.** The other way is tried only after an answer that is not `invalid_grant`. A public client first names itself in the form.

**Test.** `TestAGrantIsSentAgainOnlyIfTheProviderHasNotJudgedIt`.

**Cost.** None.
