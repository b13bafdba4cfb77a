# The OpenAPI document showed four routes as open that need a token

**How it showed.** It named no role for `/`, `/metrics`, `/openapi.json` and `/v2/status`, which all need `read`.

**Cause.** Those routes are described by hand, apart from the table of the others.

**Fix.** They name their role.

**Test.** `TestTheOpenAPIDocumentNamesTheRoleOfEachOfItsRoutes` in `internal/node/security_test.go` compares the document with the routes of a running node, and fails without the fix.

**Cost.** None.

**Review.** No fault was found by reading, and the test fails without the fix.
