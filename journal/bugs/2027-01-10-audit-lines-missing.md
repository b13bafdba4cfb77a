# Some audit lines are missing

An independent check of `7db3989f` found this on real nodes. Its report follows, with the lines and script names of that time.

There is no `audit` line for an erasure by filter, although docs/security.md promises one for an erasure. There is none for the 403
for listing a shard or counting timers (`frontend/frontend.go:150` and `:170`). There is none for setting another tenant's cluster variable either, which gets 404 where docs/tenants.md says 403
(`gateway/rest/cluster_variables.go:75`). It proposed to write the line where any PERMISSION_DENIED leaves the gateway, and to give a batch erasure a `logged`.

**Fix.** `Caller.Deny` makes a refusal and its line together. An erasure by filter has a line without its filter, which may quote what is erased. Asking for a tenant that is not the caller's has one too. In a path that still gets 404, as the tests of tenants demand, and the manual now says so.

**Cost.** None.

**Test.** `TestRefusalsBehindTheGuardAndErasuresByFilterAreAudited` in `internal/node`.
