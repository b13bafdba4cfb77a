# deployment-kills-node: shared names were copied for each process

**Found by.** The independent check of extreme use at `41c8fb7b`.

**How it showed.** One deployment of 1.9 MB made the node that received it allocate 1.1 GB.

**Cause.** The description of each process lists the names of its messages, or what their expressions begin with. Nothing counted those copies before the command was encoded.

**Fix.** They are counted as they are listed, and a deployment with over 1 MiB gets 413. `millrace check` gives the same verdict.

**Test.** `FuzzDescriptionIsBounded` in `internal/model/deployment`.

**Cost.** A deployment of 1,000 processes can list about 1,000 bytes of names for each.
