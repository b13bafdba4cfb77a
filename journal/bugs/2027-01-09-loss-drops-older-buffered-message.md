# loss-drops-older-buffered-message

- **Found by** the independent check of the fixes to models at aaa05cfd, in that of [accepted-loss-drops-message](2027-01-09-accepted-loss-drops-message.md).
- **How it showed.** A message from before the lost time had been taken by an instance that was lost. That was started again and did not get it, in 16 and 21 of 60 cases.
- **Cause.** Only a repeat of the message has its takers asked, and its publisher has no reason to repeat it.
- **Fix.** None yet. It is listed as accepted-loss-needs-repeat. The sweep after a loss could ask about all unexpired messages, which has not been tried.
- **Test.** `TestAMessageFromBeforeTheLostTimeReachesTheInstanceThatIsStartedAgain` is expected to fail.
- **Cost.** None.
