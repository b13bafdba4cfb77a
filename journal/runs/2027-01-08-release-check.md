# The second release, tried from outside

2027-01-08. Each build came from a fresh clone. All nodes and clients of a run shared two cores of a busy machine, so these runs say nothing about speed.

## The package and the first steps

The main job was `millrace bench shipments --nodes 3 --rate 500 --duration 15s --residents 1000`, outside the clone.
The upgrade took three nodes of `55b86ba7` through the documented steps, while that release's benchmark sent 100 shipments a second.

| What | Build | Result |
|---|---|---|
| `make release` for linux-amd64, and the main job from a copy of it | `19c722c8` | The checksums matched. All 7,487 shipments completed within the limits, and no answer was wrong. |
| The main job from `go install` | `19c722c8` | The same shipments completed, with the same verdict. |
| The upgrade, with each of those two | `19c722c8` | The cluster switched to version 2, and no answer was wrong. About 2% of the requests were refused or timed out. |
| `make demo` | `19c722c8` | Every shipment was accounted for. |
| The README's tour, and again with a node killed | `19c722c8` | Each step printed what the README shows. |
| The guide, with the Go test in a module of its own, and the TypeScript worker and test | `7a2c4e48` | They passed. The Go module needed a `replace` that the guide did not mention, and now does. |

At `7a2c4e48`, `make release` also built linux-arm64 and darwin-amd64, and was then stopped for lack of time. The program compiled for Windows at `351d6a8d`, and for darwin-arm64 with the code of `19c722c8`.
None of those was run. The npm packages were installed from lock files, without their scripts, under Node.js 20.

## Users' files

We saved two models, a DMN file, a form, a file of variables, a file of tokens and a CA certificate again in 141 ways, with other encodings, line ends and
typing mistakes. `7a2c4e48` misread none. It refused only files that were no longer valid, and a certificate whose lines end in a lone carriage return.
The models, the DMN file and the form went through `millrace check`, and were not run.

## The manual against the build

Every flag of Millrace that the manual names is in `--help`. About 30 requests at documented limits or in wrong states got the documented status.
No command, flag, metric, route or field of `55b86ba7` is gone, and no exported name of `client` or `millracetest`.

Four statements were false, and are corrected:

- A user task's form was said to follow the latest version while the task is open. It keeps its version, as it did in `55b86ba7`.
- Forms were said not to be rendered, although the console does that.
- A node was said never to return `DEADLINE_EXCEEDED`, although a poll can get it.
- Everything unsupported in a model was said to be refused, although some of it gets only a warning.

The changelog lacked the new events and the new type of incident, the wider meaning of the 64 links, and the longer wait of a correlation, which we timed at 1.0 s against 0.3 s.
Eight entries lacked the step that a user should take.

## The size of the manual

The README, the changelog and `docs/` went from 53,400 words to 51,100, so the goal of 35,000 is missed. Nearly all of that came from moving the details of a node and the list of packages
beside the code. A comparison of all pairs of sentences found under 50 that share about half their words, and most of those state different facts. A much shorter manual would have to drop reference material.
