# `set-aside` forgets commands

An independent check of `7db3989f` found this on real nodes. Its report follows, with the lines and script names of that time.

**Promise:** O15. **Script:** `set_aside_forgets_commands.py`. It showed in 2 of 2 runs.

A process has run 9,000 times, and then a batch of 1,500 starts meets `collection-halts-shard`. After about 145 orders, shard 1 was still at one entry, and its status had named the same 65 commands
three times over. A start has no stored instance, so `--instance` is no way out.

**Cause, from reading, and the count agrees.** The shard remembers 64 commands (`internal/shard/set_aside.go:27` and `71`), and all orders for an entry run before it.

**Fix.** Keep them as rows for a dedup window.

**What was done.** The list is cut only after the entry that the orders were for, and [a quarantine](../2027-01-10-quarantine.md) needs no such orders. `TestAllTheCommandsThatAreSetAsideForOneEntryStayOutOfIt` shows it.
