# The export wrote into a topic that drops events

**Found by** a check of a46fcb10 against a real broker.

**How it showed.** A compacted topic kept 16 of 60 events. A deleted topic was made anew, and the export went on from its cursors. Neither gave a warning.

**Cause.** Only the cursors' topic was checked.

**Fix.** The export checks the events' topic as it starts and every 5 s, and makes it only before its first cursor. Each cursor has the topic's id, so a topic that somebody else has made anew is refused too. `--accept-loss` does not override this, because it is often left on.

**Test.** `TestAKafkaExportStopsAtATopicThatLosesEvents`.
