# A newcomer reads version 4

The reader was a model without prior knowledge of the project. It had the README, the manual and the code, but not this journal.
It built the package for Linux on amd64, and worked from a copy of that outside the checkout, on other ports.

## What worked as written

- The README's tour, also with a node killed. The guide's steps 1 and 2, and its Go test in a module of its own.
- The quick look of `millrace bench shipments`: 7,487 shipments at 500 a second, with no wrong answer and all limits kept.
- Documents in a folder, priorities, limits, fenced leases, watching in its three forms, and replay from a cluster and a backup.
- The runbook for a lost region, up to the handing over of the documents' store.
- An upgrade of three nodes from `a46fcb10`, held back for a while, with one running instance and three suspended ones. One of those
  had a message queued. All four completed.

Nothing was lost, and no answer was wrong. Not tried were the example workers, the tests in other languages, the console, S3, tokens,
the way back after a promotion, the other runbooks, and upgrades with connectors or exports.

## Stumbles

| stumble | what was done |
|---|---|
| The package had only programs, so the tour's first `curl` failed, and silently because of `-s`. | It has the model and the licence now. The files of `deploy/` still need a clone. |
| The manual did not say how to build for one of the five platforms. That one took 3.5 minutes. | It names `PLATFORMS`. |
| The upgrade's steps did not mention suspended instances, which must be seen to before the switch. | Step 1 does. |
| Nothing said how to end `--max-cluster-version`, or how to see that the switch has happened. | The page says both. |
| Before the switch, `millrace settings` and `job-limits` said only that there is no such route. | Commands add that the node may run an earlier release. |
| `documentId` was refused in the metadata, since it is a query parameter. | The page writes `?documentId=`. |
| After a promotion the store had two files `owner-…`, and the page spoke of one. | It says that the log names the file after a deletion. |
| A page of a journal had no `history` to pass on. | The page says that it may be absent. |
| Replay's own example of a stub made every instance differ, by the stub's variable. | The page says that those variables count. |
| A mistyped `--candidate` gave `stat .: no such file or directory`. | The error says that it is not a folder. |
| A read that was added by the checklist got "this request is not a write", because the frontend must list every read. | The checklist says so. |
| The new route then failed `TestScripts`, which the checklist did not mention. | It names the scripts, and how to fill them in. |
| The way of a publication through the code had to be found with `grep`, and `submit` is now `Submit`. | The shard's README lists the four steps. |

The added read, which counted a journal's events, touched ten files besides the generated ones. It answered rightly on a real node,
and was thrown away.

Two things were left as they are. `millrace queues` and `why` show a worker without a name as `""`. `millrace journal` takes
no business id, although `why` and the route do.
