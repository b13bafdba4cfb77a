# A check of the fixes to the console and the sign-out

Date: 2027-01-10

The check was independent of 104babbe, 223cc93a, 900d8396, b1867b10 and 6c1b4e1b. Fourteen forms were filled in with Chromium, on this build and on 7db3989f, and the stored variables were compared. Three forms with dates gave no result on the release: in two, west of UTC, Complete stayed disabled.

## Found

- [null-is-not-empty-in-a-form](../bugs/2027-01-10-null-is-not-empty-in-a-form.md), which 900d8396 caused. Mended.
- [hidden-inner-list-loses-items](../bugs/2027-01-10-hidden-inner-list-loses-items.md), which is older. Mended.
- [why-asks-for-a-worker-under-a-full-limit](../bugs/2027-01-10-why-asks-for-a-worker-under-a-full-limit.md), which 223cc93a caused. Mended.
- The changelog lacked two changes. A disabled field's default is now stored, and a number in a text field is a number to expressions. So `"ZIP " + zip` now stores null, as does `price * qty` with a price that is stored as text. That follows the design, but the form does not warn of it.
- If a sign-out has the refresh cookie but no token, and the provider refuses the revocation, a copy of that cookie still renews. Nodes list a refresh token only beside a genuine token. This is open.

## Held

- Pickers, hidden fields and computed fields in nested lists, with an item removed during an upload, new items and a collapsed list.
- Dates and times in all three formats in Los Angeles, Kathmandu, St John's and Auckland, also when an edit crosses daylight saving time or midnight in UTC.
- With two of three nodes killed, a sign-in worked at once, a renewal took 2 s, and a sign-out whose revocation was refused took 4 s. After the third was killed and restarted, the first sign-in waited 10 s, as the manual says. Both earlier sign-outs held, and the later one reached the other nodes when they came back.
- Short and long polls behind a full limit still counted as workers after 80 s.

## The changed tests

These were only read.

| Commit | Test | Verdict |
|---|---|---|
| 900d8396 | `forms.spec.ts`, a change while the form is open | As strict. It needs the warning as well as the kept value. |
| | `truth.spec.ts`, a worker with one long job | As strict, for other words. "Busy" had no evidence. |
| | `tasks.spec.ts`, `roles.spec.ts`, `explain.spec.ts` | Only a comment went, and cases were added. |
| 104babbe | The mock provider | It gained `iat` and a way to refuse a revocation. No assertion changed. |
| 29bdb39f | `verify`, the clock | Stricter before a step. Looser in two ways, both meant: small steps add up without a bound, and one that is taken back still counts. The test keeps its four cases. |
| | `verify`, alarms and default searches | Stricter. |
| f467fef9 | `promisecheck` | Stricter about exits, alarms, views, cut links, plants and runs that begin at version 4. Looser in three narrow ways: a group with an arbiter needs three nodes to count as live, a slow turn excuses a loop's message, and `gaveWayToTimer` excuses an incident. No run has met the last, and no plant tests its bounds. `lease-shared` still excuses any new leader. |
| 02444792 | The churn, the noisy tenant, the signal without a key, large webhooks, `repeatsDeclined` | Each is stricter. `queueAsVersion2` only gained further requests. |
| | `TestALoadedNodeSendsNoMoreInALargeCluster` | Stricter from 201 to 999 nodes. The expected failure at 1,000 has not been run. |
| d373e215, d04efd58 | None | They change only documents. |
| 0b6b4fb8 | `TestANewLeaderOffersNothingUntilItHasTheLeases` | As strict. It expects the same jobs at each step. The leader need no longer remember the two calls, but must leave them unanswered, so that they are repeated. |

## Leads

- A live stream that holds one job for over a minute makes its type unserved if another job waits, because its first window is one job. The node knows that the stream is open, and could say so.
- The longest poll and the time until a type is unserved are both a minute. Behind a full limit, a type may be unserved for a moment between two polls.
- A null in place of the object that holds a field, such as `address` for `address.city`, is still null to expressions.
- Paging of lists was only read, and a sign-out through a restore was not tried.
