# An acknowledged write keeps its effect

**The problem.** A suspended instance takes repairs at once, and earlier inputs only after the resumption. A copy of each request to set variables
was queued, and wrote back every value that differed, whoever had changed it. No other kind of write was protected.

**The rule.** A repair goes before the queued inputs, but they undo no variable that its request has set. Those variables join the backlog at the place of the request, with their scope resolved
(`families/early_writes.go`). In its turn it sets again each variable that has neither its value nor that of a later early write.

**Options.**

- *Keep all that a repair computes too* (until 5e338119). A queued input may have built on such a value, and restoring it then gives an outcome that no order of the inputs has.
- *Queue a write that a condition watches* (until 4b37015e). Other repairs pass it, so one client's requests change places. Refusing those would make an instance with a queued input impossible to mend.
- *Replay every early write.* The result is right, but a variable goes back to an older value on the way, and a worker could see that.
- *A row for each variable, which earlier steps flag.* One request can name 100,000 variables. One row of hashes does the same in bounded work.

**The unfinished run.** After a resumption, an instance first finishes its run. Those elements are entered after the repairs and compute from their
values, so what they write is not undone: with `balance` set to 100, a script that then adds 5 leaves 105. Such a write takes the place of the repair
that it has seen, so it still yields to an input that was acknowledged later. The same holds for any token whose effective time is after the repair.

**Conditions.** A suspended instance checks them after each write (`process/suspended_conditions.go`). An event with nothing ahead of it is a part of the unfinished run, so that
a repaired path cannot end the instance first. Any other joins the backlog. In its turn it is checked once more, with what the earlier inputs wrote and without the later writes.
The checks that earlier inputs cause do not see a later write either, and are made again in its turn. Restoring a value does not trigger the waits that it has triggered already.

**Cost.** A repair's writes are stored once more until the resumption, if the instance has earlier work or inputs. They count towards the 4 MiB that a backlog takes.
