# The renewal of a lapsed lease passes a job type's limit

**Found by** the project's own reading, and shown on a real node by an independent check. It is still open.

**How it shows.** `maxActive` is 1. A lease lapses, and another job goes out. The first worker then updates its job's `timeout`, gets 204, and two leases are in force.

**Cause.** A renewal takes no permit.

**Why it stays open.** [Refusing it](2027-01-10-max-active-counts-too-few.md) would not stop the worker, and would send its job to a second one. But the guarantees say that a limit holds,
and a worker that stops when its renewal is refused would keep the limit. A renewal that takes a permit has not been tried.

**Test.** The script `renewal_passes_job_limit.py` under `e2e/testdata/open` is expected to fail.
