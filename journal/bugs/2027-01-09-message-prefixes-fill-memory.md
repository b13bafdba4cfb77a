# message-prefixes-fill-memory: every node kept the copies of long names

**Found by.** The independent check of extreme use at `41c8fb7b`.

**How it showed.** Each deployment of a 90 KB file added 30 MB to every node, and did so again after a restart.

**Cause.** As in [deployment-kills-node](2027-01-09-deployment-kills-node.md). The outline that a node keeps of each version had those lists.

**Fix.** New deployments are bounded. An outline leaves out the prefixes that are longer than any name, so a node with such versions on its disk does not keep them in memory.

**Test.** `TestAnOutlineKeepsNoPrefixThatIsLongerThanAnyName` and `FuzzDescriptionIsBounded`.

**Cost.** None. The memory for outlines still grows with the number of deployments.

**Stored data.** Three nodes with a budget of 2 GiB took 20 such deployments under `41c8fb7b`, and used 855 to 965 MB. After the upgrade and a restart they used 372 to 435 MB. Until the switch the old program runs, and needs what it did.
