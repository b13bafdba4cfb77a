# A full storm of timers in multi-instance activities is late

**Found by** [the runs of the third landing](../runs/2027-01-09-third-landing.md), once, at 5.3 s. It is still open.

**How it shows.** Three real nodes with one core each got 25,000 starts, each with 20 timers in a multi-instance subprocess, for one instant. None was refused, and one node was killed as they fell due.
The latest timer was 13.3 s late on `954f2048`, and 11.9 s late on later code. Those are single runs on a machine with more load than cores, and there was no control with plain timers.

**Cause.** It is not confirmed. Such a timer is booked at 889 units of work, about as a plain one is, so those 500,000 just fit. The nodes fired about 21,000 a second each. Either an item's timer costs more than is booked, or the machine was slower than the nodes had measured.

**What was tried.** In the simulation, where time follows the meter, full storms with 1, 5, 20 and 50 items are all within 1.2 s by their journals, beside a lost machine (`TestAFullStormOfTimersInMultiInstancesIsOnTime`).
They were 6.9 s late on very slow nodes that had done too little to measure their speed. So no test shows the bug itself, and no fix has been tried. The next step is to time both kinds of timer on quiet cores.
