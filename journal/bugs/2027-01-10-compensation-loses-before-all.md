# Compensation loses the variables of `beforeAll`

An independent check of `7db3989f` found this on real nodes, and it is still open. Its report follows, with the lines and script names of that time.

**Promises:** M16 and M33. **Script:** `compensation_loses_before_all.py`.

The `beforeAll` listener of a multi-instance subprocess returns `account`, and each item's task uses it. Their handlers get the process's outer
`account` instead, with no incident. With a `start` listener they get the right one. It showed in 3 of 3 runs. The manual promises a handler "that
subprocess's variables", and does not say whether those of the body are among them.

**Cause, only read.** `internal/process/element_throw.go:92`, `state_compensation.go:349` and `journal_fold_elements.go:256` keep no variables of a body,
because its "one variable" was the output collection until `beforeAll` came.

**Fix.** Keep a body's variables, less that collection, in all three places.

**Test.** The script `compensation_loses_before_all.py` under `e2e/testdata/open` is expected to fail.
