# Loops lost acknowledged messages through a child, through an operator's move, and while their worker was refused

**How it showed.** Of twelve messages, seven expired in line for a loop that called a child for each, or that an operator moved back. When a loop's own
worker was refused and obeyed `Retry-After`, all 2,048 messages in line expired.

**Cause.** Extensions were kept for one instance, and only where its model could reach a wait twice. A refusal kept the loop away, and that
time counted against the messages.

**Fix.** Every departure from a wait extends, and the stays belong to the whole tree of calls. Any refusal by the mailbox, also for a full disk, counts as a stay until it may be
retried, while the end of the refusals goes by real departures alone. So that a stream of instances which each wait once does not keep
messages alive or have senders refused, a consumer also keeps how far back each instance reaches, and refuses only for one that has come back.

**Test.** `TestMessagesStayInLineHoweverTheirTakerComesBack` and `TestMessagesDoNotExpireWhileTheirLoopsWorkerIsRefused` in
`internal/shard/message_repairs_test.go`. Both fail without the fix. The four original reproductions now lose nothing.

**Cost.** A refusal writes the mailbox's row. An instance that leaves messages in line gets a row of stays, whatever its model. A wait that
is served from its instance's inbox always sends an envelope. More messages can be taken after their own time to live.

**Review.** An independent review read the fix, saw its test fail with the heart of the fix removed, and ran the original reproduction again, which holds. A refusal for overload never reaches the mailbox, so it counts as any other slow job does; that was only read.
