# Flatness, measured again

Date: 2027-01-08
Status: current. This continues [the tail on many machines](2027-01-08-the-tail-at-scale.md).

## The questions for separate machines

One machine cannot hold 48 nodes, and its links have no delay.

1. That 48 machines keep 81% of the score of 12 rests on one search of each. What is the share over three, and how far do searches differ?
2. Is `early` as flat as `shipments`, now that a message no longer asks every shard? It has never run on separate machines.
3. How often do leads move on machines of unequal speed, since the moves were damped?
