# old-instances-lack-data

**Open.** **Found by** reading [the design of compensation's snapshots](../2027-01-08-compensation-snapshots.md).

**How it shows.** A subprocess with the local variable `hotel` completes under `55b86ba7`. After the upgrade, its compensation handler sees no such variable.

**Cause.** The completion's event says whether the variables are kept, and that release's never do.

**Attempt** (83bcab96, undone by the next commit). The fold kept the variables whatever the event said. The handler then saw them, and the frozen corpus of old instances passed.
But completions with variables are compensated after those without. So an instance that the first release had already compensated, with one activity before the subprocess,
no longer folded, and its shard stopped after the upgrade. The script now has such an instance too.

**Fix left to try.** Keep those variables beside the counted completions, without changing their order. That is a new form of snapshot.
It cannot help an instance with a long journal, which is loaded from a snapshot that lacks them.

**Test.** `e2e/testdata/open/upgrade/old_instances_lack_data.py`. The export's wrong variable has none.
