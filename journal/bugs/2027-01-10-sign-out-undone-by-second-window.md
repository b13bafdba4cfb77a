# A second window undoes a sign-out

**Found by.** An independent check of 7db3989f. While the provider took 1 s to revoke, another window renewed the token, and both stayed signed in.

**Cause.** Only the provider could refuse a refresh token, and windows changed their shared cookies at once.

**Fix.** [A sign-out does not depend on the provider](../2027-01-10-sign-outs-hold.md).

**Cost.** A sign-out and a renewal each wait up to 2 s for the catalog. A sign-out takes two or three of the list's 10,000 entries, one of them for only 5 minutes.

**Test.** `TestNoNodeRenewsWhileTheProviderRevokesNorAfterItHasFailed`, and `console/test/sign-in.spec.ts`.
