# A new reader tries the manual

A reader who had seen neither the code nor the journal used only the README and `docs/`, with a built program of `020a1f48`.
The reader was a language model, not a person, so this shows that the manual is complete enough, and not that it is easy.
`go install` and `make` were not tried.

## A model, a worker and three nodes

All of it worked at the first attempt.

- The reader wrote a refund process as XML, with a message, a job and a timer. `millrace check` accepted it.
- `millrace up` ran it on other ports, with a pyzeebe worker that was adapted from the example. `deploy`, `start`, `message` and `journal` showed the instance complete.
- Three `millrace node` commands, adapted from the page on operations to one machine, founded a second cluster.

## What is promised, in the reader's words

Every write is acknowledged, refused or unknown, and the reply says which. An acknowledged one is on two of three disks and takes effect once, and its request id makes a repeat safe for a day.
An instance takes its inputs one at a time, in order. A message reaches at most one instance of each process, and a signal every wait that was open. Journals never change or go back.
Timers fire once, never early, and within 5 s while two replicas are live. Searches reflect what was acknowledged, or name the shard that is missing.
Overload refuses starts first. One bad disk of three mends itself, and two make the shard wait. Jobs may be handed out twice. Stored data opens in later releases.

## From the socket to the journal

**A start** is decoded and validated by a gateway on any node. The front end finds the process in its cache, and hashes the business id or the request id to a slot. The router sends the command to that
shard's leader, which admits it and puts it in a stamped Raft entry. The replicas sync the entry. The leader then looks for the request id, runs the instance to its first wait, appends the events to its journal and replies.

**A message** goes the same way to the shard of its correlation key, and is committed to a mailbox. The instance's shard has told that mailbox of its wait. The mailbox offers the message in an envelope, the instance's
shard commits `MESSAGE_RECEIVED` through its own log, and its answer releases the client's reply. With no wait known, the reply comes at once.

## Where the reader stumbled

| Place | Stumble | Now |
|---|---|---|
| Architecture | "Receipt" means both a file of the log and the answer to an envelope. The sentence that said so could be understood only by one who knew it. | Reworded |
| Architecture | The diagram committed an entry once "a quorum has it", but step 6 needs all three replicas, or two with receipts. | The diagram points to the step |
| Operations | A node "needs a `--mark-dir`", which the founding command does not give. Only `--help` had the default. | The default is stated |
| Glossary | It lacked "family", which the guarantees, the limits and the changelog use. | Added |
| Guide | A reader without Camunda Modeler has no small model to begin from, and must work out from the shipment's XML what may be left out. | Left |
| Command line | `message --key` is a correlation key, although a key is otherwise an instance's number. The workers' README has the only example. | Left |
