# A slow node that gets many requests can stay behind

**Found by** overloading three local nodes, of which one had a third of the speed and received half of all requests.

**Still open.** Its leaders [refused starts for it](../2027-01-10-a-slow-machine-under-overload.md#what-is-still-wrong), but it went on running commands instead of taking write sets, and was 25 s behind
long after the load. That was one run on a busy host. With a third of the requests it caught up, in two runs of two. No test shows it.
