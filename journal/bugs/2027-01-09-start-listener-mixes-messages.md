# start-listener-mixes-messages

- **Found by** the independent check of the fixes to the core at 54a637e6.
- **How it showed.** Three messages for a non-interrupting event subprocess with an input mapping and a start listener were all handled with the last one's variables.
- **Cause.** The fix of [held-message-beats-later-write](2027-01-09-held-message-beats-later-write.md) wrote each message out before its listener had run.
- **Fix.** A non-interrupting event keeps its variables until it is left, as before, and a client's later write replaces its part of them. Without input mappings, messages mixed in all earlier builds. There the instance still gets the variables at once, and the event keeps a copy.
- **Test.** `TestMessagesThatWaitForAStartListenerKeepTheirOwnVariables` and `TestMessagesKeepTheirOwnVariablesWithoutAnInputMappingToo`.
- **A regression.** The independent check of the copy at aaa05cfd found that it came back over another path's later result. Writes from outside the event subprocess now replace their part of it too; see `TestAStartListenerBringsNoMessageBackOverAnotherPathsResult`. Those from inside do not, since a worker may only have echoed another message.
- **Cost.** A step that wrote looked at the tokens around the event subprocess, until the fix of [wide-decisions-turn-quadratic](2027-01-09-wide-decisions-turn-quadratic.md) narrowed that. The copy is journalled, and counts towards the instance's limit.
