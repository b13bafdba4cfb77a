# start-listener-mixes-messages

- **Found by** the independent check of the fixes to the core at 54a637e6.
- **How it showed.** Three messages for a non-interrupting event subprocess with an input mapping and a start listener were all handled with the last one's variables.
- **Cause.** The fix of [held-message-beats-later-write](2027-01-09-held-message-beats-later-write.md) wrote each message out before its listener had run.
- **Fix.** A non-interrupting event keeps its variables until it is left, as before, and a client's later write replaces its part of them. Without input mappings, messages mixed in all earlier builds. There the instance still gets the variables at once, and the event keeps a copy.
- **Test.** `TestMessagesThatWaitForAStartListenerKeepTheirOwnVariables` and `TestMessagesKeepTheirOwnVariablesWithoutAnInputMappingToo`.
- **Cost and limits.** A write looks at all the tokens of such a model. A job's result that comes while the listener runs is overwritten by the message. Letting it win would give every path the variables that the first path's worker has echoed. The copy is journalled, and counts towards the instance's limit.
