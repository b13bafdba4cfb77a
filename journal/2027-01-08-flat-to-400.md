# Flatness and the peak night on the new core

Date: 2027-01-08
Status: current

## The questions for separate machines

On one machine, 24 nodes are nearly as cheap as 12. That leaves three questions which one machine cannot answer.

1. Do 48 machines of unequal speed, with a real network between them, keep 90% of the score of 12? If not, what is in the way?
2. Does the night's share for each node keep its 5 s where each node has a disk and a page cache of its own? Twelve machines can tell.
3. Do both still hold on 400, where a frame makes nearly four hops and the slowest machine is one of 400?
