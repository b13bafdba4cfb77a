# Moves in an ad-hoc subprocess were refused for two paths, or merged two results

**Found by** the independent check of the core at 954f2048. `41c8fb7b` does not have it.

**How it showed.** A batch could not move an element that was active in two paths. A modification that replaced one element by two put both in one path, which gave one result.

**Cause.** Every activation went into the paths in which the modification terminates something, without being paired with one.

**Fix.** An activation fills the oldest such path, and the next goes on to another, or begins a new one. Further elements with incoming flows share the last (`internal/process/modify.go`).

7ddf45fb did so whatever was terminated, and its independent check showed that two different moves then swapped their paths' variables. Those are refused, as they were at 954f2048 (`TestAModificationDoesNotGuessWhichAdHocPathEachActivationIsFor`).

**Test.** `TestAModificationPairsItsActivationsWithTheAdHocPathsThatItVacates` in `internal/shard/moves_test.go` fails without the fix.

**Cost.** Different elements in several paths take one batch each.
