# A console that is only a client

Date: 2027-01-01
Status: current

## Problem

Operators want rates, counts and the past of an instance. The usual source is a database that hears of every
event, which is the choke point that Millrace must not have. And `go build` has to give the whole program.

## Decisions

**Rates come from counters in the survey.** `/api/v1/cluster` already asks each node how it is. The answer now also has
six counters and the node's uptime, and the browser subtracts two answers. That costs the same at any traffic, and
no node keeps a history. Not built: having the browser read each node's `/metrics`, which needs a route and a
login from the browser to every node.

**The shard folds an earlier version.** The browser has the journal, but to get waits and active elements from it
would take a second copy of `Instance.apply`, in TypeScript, that must never differ. `?version=` runs the real one and
stops early, also inside a step. The shard's writes wait meanwhile, so the fold is bounded. `BenchmarkTheDeepestPast`, three runs
each on a busy machine:

| journal folded | the shard waits |
|---|---|
| 4 MiB | 57 to 69 ms |
| 1 MiB, chosen | 18 to 20 ms |

Versions after the last snapshot start from that. So only the middle of a very long journal is out of reach.
The slider asks once it is still, not for each version that it passes.

**The bundle is committed,** and a test rebuilds it and compares. The libraries for diagrams are a file of their own, which
changes only with them or with the one module that calls them, and is fetched with the first diagram.

| file | size | gzipped |
|---|---|---|
| `app.js`, with Preact | 56 kB | 21 kB |
| `drawing.js`: bpmn-js's viewer and bpmn-auto-layout | 216 kB | 64 kB |
| `style.css` | 11 kB | 4 kB |

## What failed

- **Searches that renewed themselves.** At the demo's 20 starts a second, a page of 25 was replaced entirely at each
  look, and a Retry button could move under the pointer. A search by variable would also have had every shard scan again
  and again. They now run when asked.
- **A badge on each upper corner of an element.** On an event, 36 pixels wide, the incidents covered the count.
- **Plain zeros with a majority down.** "0 active" and "0 ms late" under a warning read as "all is lost" and "all is well".
  They are now "≥ 0" and blank.
- **A shard's size on disk in the survey.** Pebble's figure differs between two runs of one seed, so the simulation no longer
  replayed. It stays in `/metrics`.
- **bpmn-auto-layout as it comes** follows the optional `incoming` and `outgoing` lists, and takes only a file's
  first process. The console writes those lists and drops the other processes first.
- **A demo that only stayed up** left a console with nothing moving. Kestrel now goes on, and mistypes a hold now and then.
