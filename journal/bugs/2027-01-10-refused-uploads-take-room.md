# Uploads that will be refused take room

An independent check of `7db3989f` found this on real nodes, and it is still open. Its report follows, with the lines and script names of that time.

A `monitor` may not upload, but its open uploads held its tenant's room, and 10 of 10 uploads with `write` got 503.
`gateway/rest/rest.go:50` opens the route to any grant, and role and tenant are judged only once the body is spooled. By reading, a token with `tenant:*` can also
name tenants that do not exist, and get a share for each. The fix is to judge both before the first byte is read. That also narrows find 2.

**Test.** The script `refused_uploads_take_room.py` under `e2e/testdata/open` is expected to fail.
