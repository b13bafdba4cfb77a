# Standard terms, and a test that keeps them

Date: 2027-01-10
Status: current

## The problem

A review of `a46fcb10` found that its private vocabulary would stop a new owner. The code's glossary had 66 terms, and still lacked
halls, doors, vouchers, rehearsals and elders. We had [renamed once before](README.md#old-and-new-names), and `door`, `vouch`,
`bequeath`, `parting` and `patience` had all come back. So our guess that a glossary would be enough was wrong.

## The options

| Option | Verdict |
|---|---|
| Rename, and rely on the glossary | That is what failed. |
| Ban every retired word everywhere | Hold, cause, past, origin, place and offer have proper senses too, so most of the list would be exceptions. |
| Ban the words that have no other sense here, and rename the rest unguarded | Chosen. `internal/testing/lint/words_test.go` checks file names, declared names, comments, `.proto` files and documents, but not the journal, strings or the console's code. |

Names in the API, flags, metrics and stored files stay, such as `setbacks`, `millrace_shortcuts_total` and the file `receipt`.
We kept *wait*, which is BPMN's wait state, *flow*, which is the term in fair queueing, and *in doubt*, as in transactions.
An *extension* of a time to live did not become a renewal, since that already means a repeated publication.

## Old and new terms

Older entries keep the old words. The test does not guard those in italics.

| Old word | New term |
|---|---|
| annex | auxiliary rows |
| bequeath | pass sockets |
| *beside* | pipelined delivery |
| *booking* | timer sample |
| bookmark | replay offset |
| canvass | version poll |
| carriage | retained rows |
| *cause*, *past*, *origin*, *meeting* | causal context, causal history, token context, join point |
| *census*; *crowd* of timers; *rota* | queue counter; hot spot; round robin |
| door | load shedder; entry point, in tests |
| doubt | clock uncertainty; suspicion of a leader; delivery check, after a loss |
| early write | out-of-order write |
| elder | older relative |
| family; *tree of calls* | call tree; call hierarchy |
| farewell, parting | shutdown |
| foresight, foreseen, rehearsal | cost estimator, predicted, dry run |
| hall, seat, hasty socket | event loop, poll slot, non-blocking socket |
| handicap; *heir*; seat | impairment; transferee; elector (all in `raft/leadership`) |
| *hold*; *held* variables; *holder* | reply barrier; pending result; placeholder |
| impatient | preempting (an input); fail-fast (a call) |
| mailbox | correlation buffer |
| *offer* | delivery attempt |
| *overtaken*; *loan* | shadowing; transient variables |
| patience | timeout |
| *place* | connection slot; reservation, at a correlation buffer; position, in an order |
| *pulse* | keepalive check |
| *recall*; *taking* | reconciliation, or recovery of ids; delivery record |
| receipt; lasting receipt | commit record (the log), ack (an envelope), dedup record (an instance); external commit record |
| setback | rollback |
| shortcut | direct reply |
| *stay* | subscription interval |
| step ledger | capacity reservations |
| stranger | unauthenticated connection or caller |
| tenure | leader state, definition range, connection lifetime, ownership interval |
| vouch, voucher | attest, disk attestation |
