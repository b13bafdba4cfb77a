# A function could hide a variable's syntax in a URL

**Found by** reading the first fixes of the connectors.

**How it showed.** `=lower case(base + "/parcels/" + substring(id, 2))` sent `/parcels/../a`.

**Cause.** The guard looked for each variable's text in the result.

**Fix.** It evaluates the function again, once for each kind of syntax, with that taken out of all strings but the address. If the result then has less of it, a variable has brought it, and the job fails.

**Test.** `TestAFunctionCannotHideAVariablesSyntax`.

**Cost.** A few more evaluations for a URL that begins with a function. A job also fails if such a function both changes an address and selects it by comparing a text like `application/json` with a literal.

**function-empties-segment.** That experiment did not see a segment that is empty because a function finds nothing in an id, as `substring after` does without its separator. No change of the id suits every function, so one more evaluation replaces each empty text that a function returns. The same test has four such functions. Each call of a built-in function now costs a type assertion.
