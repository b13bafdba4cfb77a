# "Retry all matching" retried incidents that were not listed

**How it showed.** With the list narrowed to the element `notify`, the button also retried `charge` in five instances that had no incident at `notify`.

**Cause.** The filter of incidents was sent as a filter of instances, where `elementId` means any active element. The operation then resolved all the incidents of each instance.

**Fix.** A filter of instances has the members `incidentElementId` and `incidentErrorMessage`, which one and the same incident must meet. An operation that has them resolves only such incidents. The console sends those.

**Test.** `TestAFilterOnIncidentsResolvesOnlyThoseThatMeetIt` in `internal/view`, and "all matching incidents are retried and no others" in `console/test/slips.spec.ts`. The second fails without the fix, which the first needs to compile. The reproduction now holds.

**Cost.** Two more members of a filter, which Camunda does not have.

**Review.** An independent review tried 20 filters in a browser, with wildcards, escapes, versions and empty fields, on 48 incidents of multi-instances and child instances. No incident was retried that its list did not have.
