# The promise check of `41c8fb7b`

An earlier record of this commit left 142 of 261 promises unchecked. This check added its audit to
[the recorder](../../e2e/promisecheck/README.md), wrote stories for what models mean, and tried operations and access with throwaway scripts.
It ran the unchanged program on four cores of a busy machine, often two clusters at once. **No run lost or doubled an acknowledged write.**

## New findings

**outage-calls-refuse-starts.** While one cell has no majority, a sound node goes on refusing another process's starts as overload, which breaks P9.
`caller.sendEnvelope` counts spread calls in the load of clients' writes, and one call for each pair of a led and a dead shard stays under way.
Six nodes refused 16 to 28 of 30 starts through one node, with calls and starts of 900 KB at `--cores 4`, 250 KB at 8, or 60 KB at 16.
None was refused without the outage, without the calls, or if the starts had no variables.

**wide-tokens-share-request-ids.** Two tokens with `write` or `admin` share their request ids, although docs/security.md says that ids belong to the caller's name.
The second caller's start gets the first answer, and its suspension gets 204 and does nothing. That showed 3 of 3 times. With `write:PROCESS` both get 422.
The gateway's guard names the caller only for narrow roles, on purpose, so the text may be what is wrong.

## Runs of the recorder

Each numbered run is `go run ./e2e/promisecheck -node-flags '--cores 1 --memory 512MiB' -ballast 0 -procs 1 -seed SEED` with these flags.
MODELS stands for `-stories none -audit 8 -audit-stories meaning,bindings,table,listeners,herald,full`.
"The usual three" are the known repeat-names-other-tenants (`G6-named`), reused-id-of-erased-instance (`G7-erased`) and root-hides-incident (`A16-incident`).

| Seed | Flags | Verdict |
|---|---|---|
| 1 | `make test-promises` | Failed by a false alarm of `backup`. A backup had a correlation without the cancellation that later led to its 404, and the restored cluster rightly delivered it. The rule now allows that, and the record passes. |
| 1 | `make test-promises`, twice more | Passed. |
| 109001 | `-nodes 4 -grow 2 -duration 100s -faults all -rate 6 -story-rate 10 -audit 8 -plant -recover 60s` | Failed by the usual three, and the known signal-status-behind-reply (`G24-count`). All 75 plants were caught. |
| 109002 | `-nodes 3 -duration 15s -faults none -ops none -rate 1 -recover 40s` MODELS | Failed by two mistakes in the new stories, both mended. A model was not deployed, and the rules for fixed trees of calls judged random ones. |
| 109003 | `-nodes 3 -grow 2 -duration 120s -faults all -rate 0.5 -recover 60s` MODELS | Passed. |
| 109004 | `-nodes 5 -grow 1 -duration 150s -faults harsh -aim -rate 4 -story-rate 8 -audit 7 -points -go-client -plant -recover 60s` | Failed as 109001 did, and by the known lost-disk-beside-reboot: an older disk met a reboot of all nodes. Nothing was lost after `millrace recover`. All 100 plants were caught. |
| 109005 | `-nodes 4 -grow 2 -duration 150s -faults plain -aim -tokens -rate 3 -story-rate 6 -audit 9 -points -plant -recover 60s` | Failed by the usual three alone. All 100 plants were caught. |
| 109006 | `-nodes 5 -grow 1 -duration 150s -faults harsh -rate 0.5 -points -recover 45s` MODELS | Failed by `G4-error`: 82 attempts failed while one node came back on an older disk, and the sampled ones had 504. All were publications to four shared keys, on cores that were 95% busy. Probably the known shared-key-serial, but it was not traced. |
| 109006 | The same for `-duration 60s`, alone on the cores | The same fault gave no such error. Failed later by `one-bad-disk-waits` and `comes-back`: with one replica cut off, a second rebooted and the third was wiped. That matches lost-disk-beside-reboot. |
| 109007 | `-nodes 3 -grow 1 -power -duration 90s -faults all -rate 4 -story-rate 8 -audit 7 -plant -recover 40s`, under `unshare -m` | Failed by the usual three. The plant for `variables-mixed` was missed, because no story had the variant that it needs. It now makes one. |

Seeds 109001 and 109003 to 109007 had 85 episodes of faults, 105 moves and 370 changes of leader.
`-go-client` was removed after `78fe9de1`, because the recorder is independent only while it imports none of the project's code.

## Throwaway scripts

These had no planted violations, and each ran once or twice.

| Subject | Verdict |
|---|---|
| Six nodes in three zones, with two of a cell killed or frozen | Requests to live shards worked, queued inputs kept their order, and commands named the missing shards. Metrics equalled the journals, 429 changes had their actor, and logs had no variable or token. Some starts took 1.3 s, and forms got 503 without the catalog, both as documented. |
| `--retention 8s` under kills, pauses and growth | Three readers of the feed got 106,624 events in order, and were told of every gap. Repeats got their first answers, and no child went before its parent. |
| Growth to seven nodes, a replacement, a dead node, planned stops, a lost zone, deleted backup files | All 3,220 starts were acknowledged at once, and their jobs were handed out after a restore. Every kept point verified. |
| 698 requests over all routes under nine tokens, and revocation | No hidden value showed, and no hidden instance changed. It found the second finding. |
| Copied, incomplete and damaged backups, host names, a blocked log | Held. |

## Not checked

Scale, full disks, `recover --gone`, upgrades, TLS, OIDC, the console, connectors, exports, the test kit and most of the Go client.

## Leads

- Thrown signals and keyless messages take the same path as spread calls, and might get all of a node's writes refused.
- Starts were refused as overload for up to 2 s after all nodes restarted, at a light load on busy cores.
- The failed publications of seed 109006.
