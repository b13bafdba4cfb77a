# Open bugs that the checks of the fixes found

The independent checks at 5e338119 showed each on real processes. None has a test yet. The first and third also show at 41c8fb7b, and the others are regressions.

- **repair-passes-second-correction.** During a suspension, an incident's resolution can pass a second write of a variable that a conditional event watches, and use the first value.
- **ended-item-bequeaths-expired-message.** An expired message can reach a later wait if a completion condition ended its multi-instance item after a resumption.
- **restored-node-needs-first-backup.** A wiped node of a restored cluster exits if it still has `--restore`, the catalog exceeds 1 MiB and the original backup is gone. Leave the flag out.
- **repair-replay-drops-queued-result.** What a script computes after a repair during a suspension can overwrite a queued result or message, and an ending instance can get a stale value back.

## Causes, by reading, and fixes to try

2. `requests/requests.go` parks a write whenever a check is owed. Park only if the condition is true, and let no repair pass a parked write.
3. `messages/wait.go` leaves the claim of an ended item to any later wait. End it at the closing cause's time. Seed 13456 of `TestShardsActLikeOneMachine` has this shape.
5. `restore.Origin.Fill` trusts `IsLoading` of a partly fetched catalog. Refuse only once the node has caught up.
