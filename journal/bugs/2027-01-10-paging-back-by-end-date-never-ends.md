# Paging back by end date never ends

An independent check of `7db3989f` found this on real nodes, and it is still open. Its report follows, with the lines and script names of that time.

The manual says to send `startCursor` as `before` until a page is empty, and promises 400 in the order of `endDate`. With a filter on an ended state,
`startCursor` is null, and `"before": null` gives the first page with 200. So that loop never ends (`page_back_never_ends.py`, 3 of 3 runs). Without
the filter, it gets the 400. The cause, which I read, is `internal/gateway/rest/page_before.go:15`. Give such a page a cursor that is refused.

**Test.** The script `paging_back_by_end_date_never_ends.py` under `e2e/testdata/open` is expected to fail.
