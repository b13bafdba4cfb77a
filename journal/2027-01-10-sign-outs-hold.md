# A sign-out does not depend on the provider

[The list of sign-outs](2027-01-10-admitted-by-default.md#signing-out) had only the token. The refresh token was left to the provider, which may be slow, may refuse or may have no way to revoke.

| problem | option | verdict |
|---|---|---|
| A renewal during or after the revocation | A session id in a cookie | Nodes share no key to sign it with, so a copier could change it. |
| | The refresh token's hash on the list, read again once the provider has answered | Chosen. It is listed for 5 minutes, and for 24 hours if it was not revoked. Its real life is not known, and the list has 10,000 places. |
| Made-up refresh tokens fill the list | List one only beside a genuine token, once for each | Chosen. |
| A renewal's cookies arrive after the sign-out's | A lock that the browser's windows share | Chosen. It also keeps two windows from spending one refresh token. |
| A restarted node | Refuse people until the catalog answers | Nobody could open the console while the catalog is down. |
| | A copy on disk, and a wait of up to 10 s for the catalog | Chosen. Tokens that name another client do not wait. |
| A restore | Put the list in the backup | It would lack every sign-out after the backup. |
| | End people's tokens that were issued before the restore | Chosen. Those who are still signed in renew theirs unseen. |

At a provider that never revokes, a copied refresh token works again after 24 hours, or after a restore, if the provider still honours it.
