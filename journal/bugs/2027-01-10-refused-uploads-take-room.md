# Uploads that will be refused take room

An independent check of `7db3989f` found this on real nodes. Its report follows, with the lines and script names of that time.

A `monitor` may not upload, but its open uploads held its tenant's room, and 10 of 10 uploads with `write` got 503.
`gateway/rest/rest.go:50` opens the route to any grant, and role and tenant are judged only once the body is spooled. By reading, a token with `tenant:*` can also
name tenants that do not exist, and get a share for each. It proposed to judge both before the first byte is read. That also narrows find 2.

**Fix.** An upload passes the guard once before its body is read. That also settles its tenant, which the spool had guessed.

**Cost.** One more request inside the node for each upload. It reaches no shard.

**Test.** `TestAnUploadIsJudgedBeforeItsBodyIsRead` in `internal/node`.
