# Metrics and traces that cost the main job next to nothing

Date: 2027-01-01
Status: current

**Rates come from the journal's events.** A counter for each thing worth counting would put metrics all over the
engine. Instead the one function that emits an event adds one to an array, and a leader adds that to its node's
meter once a commit. A new kind of event is counted without further code, and followers and replays count nothing.

**No label names a process.** With one for each process, a node's series would grow with the models, times the nodes.
Counts by process are a view's business.

**Timer lateness is a histogram as well as a gauge.** The gauge alone, scraped every 15 s, misses a storm that breaks the
contract's 5 s and is over in 7. The histogram alone says nothing while no timer fires.

**A span ends at the door.** Behind it, one frame, entry and fsync serve hundreds of requests, and a trace context in the
command would be logged on three disks. With tracing off there is no wrapper at all. On a shared machine, around a backend that
does nothing:

| | ns a request | allocations |
|---|---|---|
| off | 4 | 0 |
| one in a hundred recorded | 1,118 | 4 |
| all recorded | 7,551 | 26 |

The SDK added about 2.6 MB to a binary of 48.
