# A check of the fixes of wrong answers and of uploads

An independent tester read `f8aff963`, `d698fc66`, `fa569a3a`, `769a4314`, `ff726404` and `3829b0b7`, and tried them on real nodes. The build before them was the control.

## Two bugs that the fixes caused, both mended

- **A restored batch operation cancelled new instances.** In 3 of 6 restores, 51 instances that were started after the restore were cancelled, and none by the earlier build.
  With [the mend](../bugs/2027-01-10-backup-has-half-a-batch.md), 12 restores during cancellations and erasures lost none, and left no operation unfinished.
- **Camunda's Python SDK raised an error** for the wait states of any instance that waits for a child. See [its file](../bugs/2027-01-10-wait-states-omit-call.md).

## The four issues that were closed by argument

| issue | verdict |
|---|---|
| late-match-out-of-order | It stays closed. Each item must come once although its values change, so no order can hold for such items. |
| zeebe-poll-hides-leases | It stays closed. The manual of `7db3989f` already had the exception, and the node gives the leases back. |
| start-logged-after-deletion | It is listed again, for calls only. The guarantees had gained an exception. A client's start merely overlaps the deletion. |
| the renewal in max-active-counts-too-few | It is [listed again](../bugs/2027-01-10-renewal-passes-job-limit.md), with a script. A real node had two leases under a limit of one. |

## What held

- The plain run of `e2e/promisecheck`, without its excuse. It caught all 63 planted violations.
- Uploads by 22 combinations of roles and tenants, to instances of two tenants. A repeat after the job's completion got the first answer, and a sealed lease token was accepted.
  Refused bodies of 9 MiB got their status through curl, Node's `fetch`, `httpx` and `http.client`.
- Polls at a restart. A job came after 0.1 s with the catalog. Without it, one came after 3.1 s, also for a type without a limit, where the earlier build took 0.1 to 0.6 s. None got 503.
- Request ids whose minute ended just after an outage of 50 s. All 12 repeats got their first answers 80 s after those, and none did from the earlier build.
- Paging back and forth by `endDate`, in both directions, with two filters and two sizes.
- Holds, statistics and compensation of instances with long journals that version 4 or the earlier build had begun. A multi-instance that version 4 has completed still gives its handlers no variables of `beforeAll`.
- Replay of loops with and without parallel paths: the same for two harmless changes, and different for swapped turns.

## The changed tests

- `4aaf1baa` is as strict. It waits only while the text is too short, and still fails on the node's uptime.
- `ad9dadd4` changes no rule of the verdict, and putting back a disk that had become an older copy was wrong. One thing is laxer. A node that has only rebooted now counts as having stopped with
  every fence that it holds once it is ready, so the operator may vouch in a few more cases. Keeping only the fences with which it had stopped would be exact, and was not tried.
- The changes to the tests of uploads follow the new first step. The script with 409 now meets that at the admission, so it no longer shows the reservation's.
- The new cases for `why` and for Kafka's markers fail with the earlier build, and pass now.
- `914136b3` is less strict. It excuses any 504 while any two possible leaders are cut off from each other, even if the request involves neither.

## Leads

- Nothing here tried `ff726404` on real nodes, nor job streams at a restart, nor uploads by the Java client.
- A restore does not complete an erasure by data whose filter the other shards had dropped. It ends as `FAILED`.
- A rolling restart from `4aaf1baa` to this build left the first node without a leader of the catalog for a minute. Both are of cluster version 5. Restarting all nodes at once worked, and so did rolling from version 4.
