# Five pages of the console misled by what they left out

- **Found by** the independent check of the console at a46fcb10.
- **How it showed.** Durations marked a step of 1 s as slowest, beside one of 8 s that a boundary timer ends. A task that a colleague had just claimed "never existed". The cancel dialog said "At least 2,046" for 18,000. The journal said "Message received" of one that nothing took. An explanation vanished at once on an instance that loops.
- **Cause.** Each page showed a reply without its limits.
- **Fix.** Durations names the elements whose terminated runs its times leave out, a missing task may be somebody else's, the dialog says that the count stopped, such a message is called kept, and an explanation stays but is marked as out of date.
- **Test.** In console/test: durations, sign-in, truth, dialogs and offers.
- **Cost and limits.** The statistics still have no times for terminated runs, and the preview still does not count all matches.
