# Nodes with lanes recover later behind a link that has just slowed down

Date: 2027-01-10
Status: open

## Symptom

One of three nodes is killed, and at the same moment the link between the others begins to take 860 ms each way. With one lane, timers are under 8.2 s late in all of 40 seeds. With one to three lanes
they are 8.3 to 9.1 s late in 4 of them. `TestTwoReplicasWithLanesWhoseLinkHasJustSlowedDownNeedOneElection` in the simulation shows it.

## Cause

It is not known. Our guess is that a lane's connection between two followers is quiet until the election, so that it learns of the longer round trip later than a connection which all shards share.
