# The tail on many machines

Date: 2027-01-08
Status: current. It continues [three crossings](2027-01-08-three-crossings.md).

## The questions for separate machines

On one machine, links have no delay, packets are cheap and all cores are equally quick. So it cannot answer these.

1. On 48 machines, in which phase and on which node does the slowest hundredth of the writes spend its time, and where does the fixed CPU time go?
2. Which intervals, graph, number of copies and rule for the lead give those 48 the shortest tail?
3. What share of the score of 12 do 48 and 400 keep with the best of them, and how late are the timers of the night on 400?
