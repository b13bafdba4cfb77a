# connect was slow to stop while no node answered

**Found by** the promise check of 2027-01-08.

**How it showed.** millrace connect takes up to 30 s to stop while no node answers, and a command that is stopped as it starts can exit with an error.

**Cause.** It waited 30 s for the answers to its last results and polls.

**Fix.** It waits 3 s after its last call has ended.

**Test.** `TestConnectStopsWhileNoNodeAnswers`.

**Cost.** A job whose result or poll is given up waits for its lease of 15 s.
