# An acknowledged write keeps its effect

**The problem.** A suspended instance takes repairs at once, and earlier inputs only after the resumption. A copy of each request to set variables
was queued, and wrote back every value that differed, whoever had changed it. No other kind of write was protected.

**The rule.** Whatever a step writes ahead of the backlog joins the backlog at the place of its acknowledgement, with its scope resolved
(`families/early_writes.go`). In its turn it sets again each variable that has neither its value nor that of a later early write.

**Options.**

- *Replay every early write.* The result is right, but a variable goes back to an older value on the way, and a worker could see that.
- *A row for each variable, which earlier steps flag.* One request can name 100,000 variables. One row of hashes does the same in bounded work.

**The unfinished run.** After a resumption, an instance first finishes its run. Those elements are entered after the repairs and compute from their
values, so what they write is not undone: with `balance` set to 100, a script that then adds 5 leaves 105. Such a write takes the place of the repair
that it has seen, so it still yields to an input that was acknowledged later.

**Cost.** A repair's writes are stored once more until the resumption, if the instance has earlier work or inputs. They count towards the 4 MiB that a backlog takes.
