# start-listener-undoes-later-result

- **Found by** the independent check of the fixes to models at aaa05cfd, in that of [start-listener-mixes-messages](2027-01-09-start-listener-mixes-messages.md).
- **How it showed.** The end of a start listener wrote its message's variables over a later job result or message.
- **Cause.** The start event kept a copy that no later write superseded.
- **Fix.** A write from outside the event subprocess removes its variables from that copy.
- **Test.** `TestAStartListenerBringsNoMessageBackOverAnotherPathsResult`.
- **Cost.** For writes from inside, see [start-listener-undoes-own-result](2027-01-09-start-listener-undoes-own-result.md).
