# Open bugs that the checks of the fixes found

The independent checks at 5e338119 showed each on real processes. None has a test yet. The first and third also show at 41c8fb7b, and the others are regressions.

- **restored-node-needs-first-backup.** A wiped node of a restored cluster exits if it still has `--restore`, the catalog exceeds 1 MiB and the original backup is gone. Leave the flag out.

## Causes, by reading, and fixes to try

5. `restore.Origin.Fill` trusts `IsLoading` of a partly fetched catalog. Refuse only once the node has caught up.
