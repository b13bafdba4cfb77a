# A version with another key hid a buffered input from a later one

**Found by** the independent check of clients' records at 954f2048.

**How it showed.** The second version changed the key, a call was buffered under both, and the third went back to the first key. Its wait declined the message.

**Cause.** A version that the sender did not know went by the newest receiver with its element's id, which was excluded only because of its key.

**Fix.** Such a receiver gives way to an older one that gets the message.

**Test.** `TestALaterVersionGetsWhatIsBufferedUnderAnyEarlierKey`.

**Cost.** None.
