# Version 5 on separate machines

Date: 2027-01-10

## The questions

Each was written before its machines were started. One machine cannot answer them: 48 nodes at their limit need 96 cores and 48 disks, and its nodes share one disk and one speed.

1. Which costs of a shipment are higher on 48 two-core machines than on twelve beside them, by counts and profiles?
2. Which rate do three one-core nodes with their own disks hold for ten minutes, and what do the cores' speed and the disks do meanwhile?
3. Does a new rule for moving leads, with one cell or two for each node, lower the refusals of 48 and of twelve machines near their capacity? A slow machine matters only where machines differ.
4. On twelve eight-core machines, what do a longer batch interval, packed write sets, more lanes and fewer shards each gain? Three such nodes on one machine are limited by its disk.
5. Does one controller for admission raise the capacity of 48 and of twelve machines, alone and with two cells for each node?
6. Do more frequent flushes of the trunk lower the latency of twelve eight-core machines, and at what cost?
