# A client can take the ids that a node makes up

An independent check of `7db3989f` found this on real nodes, and it is still open. Its report follows, with the lines and script names of that time.

A journal shows a node's made-up id, which is a prefix and a counter. A `write` token of the default tenant used the next 60,
and 20 of 20 batch cancellations and conditional evaluations of acme without an id got 422. `frontend/frontend.go:200` makes the id up after the guard has qualified ids,
and the default tenant's ids are bare. The fix is to give made-up ids a mark that no client's text can have.

**Test.** The script `made_up_ids_cross_tenants.py` under `e2e/testdata/open` is expected to fail.
