# A load generator that remembers almost nothing

Date: 2027-01-01
Status: current

**The problem.** The main job is checked: every journal is compared with what was sent. A published run
sends millions of shipments of 500 bytes each, from several generators, and a shipment's job goes to
whichever generator's worker asks first. That worker then owns the next steps of a shipment that another
process started and will audit.

**Options.** Keeping what was sent costs gigabytes, and needs the generators to exchange their records.
A job type for each generator would keep shipments at home, but changes the model and spares the engine
from sharing one type among many workers. Neither was built.

**Chosen.** Variables, request ids and the customs reference are functions of the seed, the run's name and
the tracking number. A generator keeps eight bytes for each instance: its key. Any worker sends the same
bytes under the same id, so a job that is handed out twice needs no special case, and the audit works out
afresh what each journal must say. With 1.2 million residents and 4,000 shipments a second on six nodes,
the generator peaked at 444 MiB and used 0.9 cores.

**Backlog** is judged by how long shipments take, not by how many are under way. At 200 a second about
1,000 are, give or take 32 by chance alone, which would hide a small backlog or invent one. The mean time
from start to end moved by less than 10 ms between the first and last thirds of each healthy run so far, and
it adds up across generators.

**Timers are also read from outside**, because a journal's times are stamped before their commit. In a
fan-out to 500 shipments the journals put the last delivery at 14 ms and the signal's status at 49 ms.
Each figure reports the worse of the two.

**What was wrong at first.** The results of a fan-out's 20,000 reroute jobs were counted among the
shipments' requests, and outnumbered the shipments' own eight to one. The reported p99, 500 ms, was that
of the burst, while starts had 139 ms. They are now listed apart.
