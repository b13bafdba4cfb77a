# Faults on twelve machines

Date: 2027-01-10

## The questions for separate machines

Cluster version 4 changed the time, the log, the transport and the store, and has met faults on one machine only. There, a killed node keeps its page cache, and all nodes share one oscillator and one kernel.

1. Does everything that was acknowledged outlast a loss of the unsynced writes of one machine, of a quorum, and of all?
2. Do the promises about order and timers hold when each machine has its own clock, and that is stepped?
3. Do they hold when a real network drops packets, in one direction or both, and when a disk is slow or a machine is replaced?
4. Would the checker notice a missing fsync?

Twelve nodes relay for each other and form several cells, so twelve machines and one for the clients can answer these.
