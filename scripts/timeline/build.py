#!/usr/bin/env python3
"""build.py OUT [FLAG...] builds millrace with probes. An experiment."""
import json, os, subprocess, sys
out = os.path.abspath(sys.argv[1]); d = out + '.overlay'; os.makedirs(d, exist_ok=True)
B = lambda at, new: (at, new + '\n' + at)
A = lambda at, new: (at, at + '\n' + new)
edits = {
 'raft/replica/checkpoint.go': [
  B('frozen := a.store.Freeze(', 'probe.Event("freeze", a.replica.ID, a.store.DirtyBytes()>>20, a.leading)'),
  ('if c.carrying {', 'if c.carrying && probe.Fix {'),
  B('if err := frozen.Write()', 'probe.Event("write", a.replica.ID); defer probe.Event("written", a.replica.ID)'),
  B('a.store.Finish(frozen)', 'probe.Event("finish", a.replica.ID, a.store.DirtyBytes()>>20, a.leading)')],
 'raft/replica/proposals.go': [A('func refuse(reply Reply, reason flow.Refusal) {', 'probe.Count("refused:"+string(reason[:8]), 1)')],
 'raft/replica/scrub.go': [A('s.busy = true', 'probe.Event("scrub")'), B('schedule.verified = true', 'probe.Event("scrubbed")')],
 'raft/replica/compare.go': [A('a.digesting = true', 'probe.Event("compare", a.replica.ID)'), B('a.Post(func() { a.digesting = false })', 'probe.Event("compared", a.replica.ID)')],
 'raft/replica/log_writer.go': [A('began := h.Runtime.Now()', 'defer probe.Slow("sync")()')],
 'raft/replica/backup_writer.go': [A('func (w *backupWriter) begin(id uint64) {', 'probe.Event("barrier", w.applier.replica.ID); defer probe.Slow("barrier")()'), A('c.released.Store(true)', 'probe.Event("released", w.applier.replica.ID)')],
 'storage/store/filter_cache.go': [A('func (s *filterCache) missed(key []byte) {', 'defer probe.Slow("filter")()')],
 'storage/store/store.go': [A('s.diskReads++', 'probe.Count("reads", 1)'), A('func (s *Store) Health() Health {', 'defer probe.Slow("health")()')],
 'storage/store/failure.go': [A('o.EventListener = &pebble.EventListener{', '''CompactionBegin: func(pebble.CompactionInfo) { probe.Event("merge", d.dir[len(d.dir)-1:]) },
  CompactionEnd: func(i pebble.CompactionInfo) { probe.Event("merged", d.dir[len(d.dir)-1:]); for _, t := range i.Output.Tables { probe.Event("output", i.Reason, t.Smallest.UserKey[0], i.Input[0].Level, i.Output.Level, t.Size) } },''')],
 'platform/loop/pacer.go': [(', baseShare: baseShare', ', baseShare: baseShare'), B('share := p.baseShare', 'if p.baseShare == CheckpointShare { probe.Count("cp", int(slice)) } else { probe.Count("mg", int(slice)) }')],
 'node/memory.go': [B('return memoryShares{', 'engine.DefaultSizes.CheckpointBytes = probe.Env("X_CP", engine.DefaultSizes.CheckpointBytes>>20) << 20')],
 'storage/store/checkpoint.go': [('s.active.cancelled = unwritten', 'if probe.Fix { s.active.cancelled = unwritten }'), B('c.lister.write(parts)', 'probe.Event("room", c.rows.bytes()>>20, c.carriage.room>>20)'), A('c.lister.add(number, t, rows)', 'probe.Event("rows", number, len(rows))')],
 'tools/bench/meter.go': [B('if k != kindActivate && k != kindBurst {', 'if k == kindPublish { probe.Latency(planned) }')],
}
overlay = {os.path.abspath('internal/platform/probe/probe.go'): os.path.abspath('scripts/timeline/probe.go.txt')}
for name, changes in edits.items():
    s = open('internal/' + name).read()
    for old, new in changes:
        assert old in s, (name, old)
        s = s.replace(old, new, 1)
    s = s.replace('import (', 'import (\n"github.com/millrace-io/millrace/internal/platform/probe"', 1)
    overlay[os.path.abspath('internal/' + name)] = p = d + '/' + name.replace('/', '_')
    open(p, 'w').write(s)
json.dump({'Replace': overlay}, open(d + '/o.json', 'w'))
sys.exit(subprocess.call(['go', 'build', '-trimpath', '-overlay', d + '/o.json', '-o', out] + sys.argv[2:] + ['./cmd/millrace']))
