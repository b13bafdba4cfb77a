# A quicker `make test`

2027-01-10. Status: stands.

## The problem

`make test` took 34 to 52 minutes on 32 cores, and every change needs it. An independent review counted about 6,300 s of CPU time in the
simulation, which is under four minutes on 32 cores, where it took up to 26. So no seed had to go. The time went to three things:

- The simulation ran 32 tests in one heap with `SetGCPercent(800)`, which reached its limit of half the machine.
- Go applies `default.pgo` to whatever builds, tests or vets `cmd/millrace`, and such a build shares no package with another. The shipped program,
  four earlier programs, the nodes of the end-to-end tests, those under the race detector, `verify`'s planted defect and the tests of `cmd/millrace`
  each compiled everything again. A cold `make build` alone took 20 minutes of user time and 18 of system time.
- The six targets of the second stage ran in turn, although they mostly wait.

All figures below are from a machine that others kept at a load of 60 to 160, so only their CPU times can be compared.

## The simulation

Twelve seeds of `TestSeeds`, on four cores:

| Form | User | System | Page faults | Resident |
|---|---|---|---|---|
| One process with four threads, as before | 42.0 s | 4.2 s | 245,000 | 2.2 GB |
| One thread | 41.6 s | 7.9 s | 154,000 | 1.4 GB |
| One thread, with huge pages under the heap (chosen) | 37.0 s | 5.9 s | 12,000 | 1.6 GB |
| The same, with `GODEBUG=madvdontneed=0` | 35.8 s | 6.2 s | 10,000 | 1.6 GB |

Each row is one run. The last differs by less than the noise, so it was left out. At four threads one heap costs little, and its harm is that
it grows with the threads. A profile of the seeds is flat, with the engine's own code all over it and the collector under 4%, so `SetGCPercent(800)` stays.

Package `spread` starts one worker for each core, with a limit of half the memory divided by the workers. A worker lives on and takes test after test,
because a process for each of 600 tests would fault in its heap each time. The large clusters go first, then the scripts, whose times nobody has
listed, and last the families of seeds, in parts of a few seconds that fill the gaps.

Three families demand that every rule or event has had a case in some seed. Fixed shares of the seeds would have dropped that check or demanded it
of each share. So each part writes its counts to a shared folder, and the last checks the sums.

## The builds

Only `bin/millrace` has the profile, and the end-to-end tests now run that very program. Everything else is built with `-pgo=off -trimpath`, so it shares
Go's cache, and after one `go build ./...`, because Go does not notice that another command is compiling the same package.
The four earlier programs then took 3 minutes of user time together with a plain `bin/millrace`. `make release` and the image still build them with their profiles.

## The second stage

Each target gets cores of its own from `scripts/ci`. Network namespaces were not needed, since local clusters already claim blocks of ports across processes.
So it works without root. `promise-check` moved to the ports from 27,000 on, out of the range that the tests of `up` draw from.

The end-to-end tests had four cores each, and now have two, which is what a machine with two cores always gave them. The race detector keeps four.
As a trial of the margin, 158 of them ran five at a time on four cores of the busy machine, and none failed.

Ending the first stage before the second would add their times, with half of the cores idle in the second. So the simulation runs under
`SCHED_IDLE` and goes on beside the tests that only wait for conditions. The targets that judge times start after it.

## A trial of the first stage

It ran at idle priority on the busy machine, without the tools, the lint and the profile, and was stopped after 16 minutes. The whole has yet to be timed on quiet cores.

- The simulation had done 582 of its tests in 7,000 s of CPU time, which is three times the review's estimate for the scripts. With the seeds, that suggests
  14,000 s, or seven to eight minutes of 32 cores.
- `compile-race` took 7.5 minutes of CPU time, and `compile-nodes` 10. The latter first waited for the shipped program, which it does not need.
- The tests of `internal/shard` and `internal/process` had used 425 and 285 s, mostly on one core, and had not ended. They would have held up the second stage,
  so they and `internal/raft/recovery` now yield to it too. Spreading them over processes is the next thing to try.

## The whole

At `48a2538c` it took 23m56s on 32 cores, with Go's cache partly warm and about 18% of the time stolen by the host. The goal of 15 minutes is missed.
The simulation took 22 minutes, with 18,400 s of CPU time, and the end-to-end tests 16, of which Schemathesis is the longest. The machine used about 100 GB of its 125.
