# Three crossings of the mesh instead of four

Date: 2027-01-08
Status: current. It continues [flat to 400](2027-01-08-flat-to-400.md).

## The problem

A publication or a job's result waits for a second shard, and so crossed the mesh four times. On 400 machines its p99 was over the limit at any rate.

## The questions for separate machines

Loopback has neither the delay of a link nor the cost of its packets, so one machine cannot answer these.

1. What does a reply from the second shard gain on 48 machines, and would it gain anything on 12, which do not relay?
2. Do machines with time to spare gain from more packets?
3. What share of the score of 12 do 48 keep with the best of these designs?
4. Do 400 then keep the limit at any rate, and does their night still keep its 5 s? The earlier nights ran before the changes to the store and the shard.
