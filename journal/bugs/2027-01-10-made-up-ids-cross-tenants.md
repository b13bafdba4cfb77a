# A client can take the ids that a node makes up

An independent check of `7db3989f` found this on real nodes. Its report follows, with the lines and script names of that time.

A journal shows a node's made-up id, which is a prefix and a counter. A `write` token of the default tenant used the next 60,
and 20 of 20 batch cancellations and conditional evaluations of acme without an id got 422. `frontend/frontend.go:200` makes the id up after the guard has qualified ids,
and the default tenant's ids are bare. It proposed to give made-up ids a mark that no client's text can have.

**Fix.** Each such id, and each lease token, ends in 41 bits of a keyed hash, so none can be foreseen. Reserving their form would have refused workers that use a lease token as the id of their result.

**Cost.** A request without an id has about nine more bytes in the log and its journal, and takes one hash.

**Test.** `TestMadeUpIDsDoNotFollowFromWhatJournalsShow` in `internal/frontend`.
