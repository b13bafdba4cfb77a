# Labels, steering and a slow machine, on 12 and 48 machines

Date: 2027-01-10

## The questions

On one machine, labels, local jobs and packed write sets have cut the bytes that 24 nodes send. But loopback has no delay, a packet there costs a third of one between machines, and 48 nodes do not get two cores each.

1. Do they raise the goodput of 48 machines, as a share of that of 12, and shorten a publication?
2. Is the second copy of urgent calls worth its bytes? It guards against slow relays, which one machine does not have.
3. With one machine of 48 at a third of its speed and three times the score offered, does goodput stay above 80% of the capacity, with no timer 5 s late, and is all normal 10 s later?

Twenty nodes or fewer have no relays, and the earlier figures are for 12 and 48. So those are the smallest clusters that answer.
