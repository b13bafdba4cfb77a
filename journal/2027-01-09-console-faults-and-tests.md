# The console's faults, and their tests

2027-01-09. Status: stands.

The independent check of the console at 41c8fb7b left no scripts, so each fault got a test in `console/test/FILE.spec.ts`. All of these
were run in Chromium against the nodes and the console of 41c8fb7b, with 6 s for each expectation, and failed. All pass now.

| bug | fault | file | test |
|---|---|---|---|
| form-computes-from-stale-value | A total lags by a keystroke | forms | expressions that use each other follow keys that come 0, 10 and 80 ms apart |
| form-numbers-inexact | Expressions use floats | forms | a form computes the numbers that the engine does |
|  | Conditions and templates use floats | forms | conditions and templates compute in decimals |
|  | Long and tiny numbers change in fields and options | forms | long numbers are shown, changed and chosen with all their digits |
| hidden-field-is-sent | A hidden long number is stored | forms | a long number in a field that has been hidden again is not stored |
| console-forgets-tenant | A sign-in drops the tenant | tenants | a sign-in keeps the tenant |
|  | A link to a task ends nowhere | tenants | a link to a tenant's task outlasts the sign-in |
|  | An unknown tenant falls back | tenants | no other tenant takes the place of an unknown one |
|  | Batches and Timers mix tenants | tenants | what is of other tenants is named as such |
|  | A failed first request mixes tasks | tenants | nothing is read until the tenant is known |
| token-at-join-unseen | The token is not shown, explained or removable, and Modify misleads | offers | a token that is stuck at a join is shown, explained and let through |
| send-message-offers-cancellation | An interrupting message is proposed | offers | Send message proposes the awaited message, and names the one that interrupts |
| stale-dialog-undoes-migration | A later migration is undone | offers | an open dialog does not undo a later migration |
| explanation-misleads | It goes stale | offers | an explanation has a time, and goes when the instance moves on |
|  | A misnamed message is fine | explain | a misspelt message is not called fine |
|  | A message to the caller is fine | explain | a message that was sent to the caller is not called fine |
|  | Lapsed leases are fine | explain | a job whose leases keep running out is not called fine |
|  | A back-off is fine | explain | a job in back-off is explained by its error |
|  | A cancelled task is to be completed | explain | nobody is advised to complete a task that is being cancelled |
|  | A child's incident is misnamed | offers | a child's incident does not get the name of its caller's element |
| console-offers-what-cannot-work | Move timer lists a back-off | offers | the back-off of a job is not offered as a timer to move |
|  | Cancel is offered on a child | offers | a called instance is not offered for cancellation |
|  | A batch ends with 0 of 0 | offers | a batch cancellation says that it takes no called instance |
|  | A local copy hides Modify's variables | offers | Modify says that a subprocess hides a variable that it gives |
|  | A reader is offered Send and Deploy | tenants | a reader is offered neither Send nor Deploy |
| console-small-faults | Batches stops at 50 rows | offers | a list of batch operations that is cut says so |
|  | Everybody's tasks are listed as mine | offers | a browser without a name has no tasks of its own |
|  | The session's banner stays | tenants | a session that could be renewed after all is not called ended |
|  | A failed sign-out is silent | tenants | a sign-out that fails says so |
|  | A second editor drops the first | offers | editing a second variable keeps what was typed in the first |
|  | Leaving a task drops its form | forms | what was typed is still there after a look at the instance |
|  | The result `null` gives a cryptic error | offers | a result that is no object gets a plain error |
|  | A long business id hides columns | offers | a very long business id leaves the other columns in view |
|  | A long process id or job type does | offers | a very long process id or job type leaves the other columns in view |
|  | The header overlaps | tenants | the parts of the header do not overlap |
|  | A form is white in dark mode | forms | a form is dark in dark mode |
| console-overwrites-concurrent-change | A save overwrites a change | races | a change that comes just before a save is not overwritten unseen |
|  | A completion passes a claim | races | a claim or a change that comes just before a completion stops it |
| console-calls-shards-leaderless | A late node's shards have no leader | truth | a shard whose node is slow to report is not called leaderless |

The last test alters the node's reply, and `TestTheShardsOfANodeThatIsLateAreNotCalledLeaderless` covers the node. No browser test has
the counts and the search of a token at a join, or the activation of a join.
