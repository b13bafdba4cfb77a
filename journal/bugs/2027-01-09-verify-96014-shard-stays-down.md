# A shard stayed down in one run of verify

- **Found by** a run of seed 96014 on an overloaded machine, whose record was not kept. It did not recur in six more, so **its cause is not proved**.
- **Likely cause:** after two disks were wiped, the harness ran `millrace recover` once, 12 s after the restart. A starved node may not have opened its replicas by then, and those rightly wait for an operator for ever.
- **The other lead:** `recover` once refused because of a node that was running, but starved. It cannot tell that from an absent node, and must not give up the catalog's changes unasked. So the refusal is right, and the harness was wrong to stop there.
- **Change:** the harness looks three more times, 12 s apart, and repeats the command if a node's `/readyz` still asks for it. The record keeps the output of every attempt.
- **Cost:** the limit for becoming ready begins up to 36 s later in those episodes, and a command that needs a second attempt no longer fails the run.
- **Test:** none starves a node at that moment.
