# A season: real waits, expiry and cold steps

## The problem

The main job's shipments live for 5 s, so they are never read from the disk and never deleted. A study of `a46fcb10` with waits of 40 s
and a short retention found that three nodes which score 9,300 a second carried about 2,650, with a p99 over 450 ms.

## The benchmark

These settings of `millrace bench season` were fixed before any tuning.

| setting | value | why |
|---|---|---|
| each of the four waits | 40 s | A checkpoint comes every 15 s, and carries young rows for up to two more. |
| retention, dedup window, time to live | 40 s each | Whatever expires is on the disk by then, and a trial stays under ten minutes. |
| judged | from 280 s on | The shipments of the first two periods of 40 s have expired by then. |
| memory | 256 MiB a core | It is the least that a node takes. With 2 GiB, ten times the memory would take most of an hour to load, and a cache could hold 40 s of rows, which no customer's waits allow. |
| residents | 1,100,000 a node | With three replicas that is ten times the memory. |
| messages to residents | one in five | The shipment stays behind in the resident's place, so the population and the work for each shipment stay level. Old files get deletions at random places. |
| residents' timers | 15% of them, due evenly over an hour | They must be set while loading, so their rate cannot follow the offered one. It is about 140 a second. |
| page cache | dropped every 40 s | A test machine has room for all the stores. |
| checks | every journal, a second after its end | This is part of the cost, which the main job's audit is not. |
| expiry | at most 5 s late | Otherwise an engine would gain by not sweeping. |
