# Callers shared the ids of orders to a batch operation

**Found by** the independent check of permissions and tenants at 41c8fb7b.

**How it showed.** A suspension under another caller's id got 204 and did nothing.

**Cause.** An order was known by its request id alone.

**Fix.** It is also known by the scope's user.

**Test.** `TestAnOrdersIDBelongsToItsCaller` in `internal/frontend`.

**Cost.** Such a caller's repeat across the upgrade is a new order.
