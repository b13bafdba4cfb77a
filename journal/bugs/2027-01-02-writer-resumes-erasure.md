# The role `write` could erase instances by resuming an admin's suspended erasure

**How it showed.** A writer got 403 for both routes of erasure, but 204 for the resumption of an erasure that an admin had suspended. All 6,000 instances were then erased.

**Cause.** Suspending, resuming and cancelling a batch operation needed `write`, whatever the operation does.

**Fix.** `BatchPlan.Role` says what an operation needs: `admin` for an erasure and for the operation that belongs to the suspension of a model. Creating it needs that role, and so does any order, which the coordinator checks once it has read the plan.

**Test.** `TestSteeringABatchOperationNeedsTheRoleThatCreatesIt` in `internal/node/batch_roles_test.go` fails without the fix. Both original reproductions now hold.

**Cost.** None.

**Review.** An independent review read the fix, saw the test fail without the check, and ran both reproductions again. They held.
A third gave a writer's three orders through each node to an erasure and to a model's suspension, and repeated the admin's request under its id. All got 403.
