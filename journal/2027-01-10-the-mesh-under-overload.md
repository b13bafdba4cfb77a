# The mesh under overload

Date: 2027-01-10

## The question for separate machines

This was written before any machine was started. With one path, relays that are judged against each other and the new shedding, do 96 unequal machines
accept at least as much under overload, with timers no later, and is ordinary load no slower? The simulation charges nothing for a packet, and local nodes share their cores, so neither has slow relays as real ones are.
96 is about the smallest size with three hops and some very slow cells.

A second question, also written beforehand: do twelve machines lose more than 3% by it? Local runs on a shared machine vary by more than that.
