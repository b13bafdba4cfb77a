#!/usr/bin/env python3
"""show.py DIR STEP [all] sums up the probes of one run."""
import sys, glob, collections as C
d, step, full = sys.argv[1], int(sys.argv[2]), len(sys.argv) > 3
read = lambda f: [(int(w[0]), w[1], w[2:]) for w in (l.replace('[', '').replace(']', '').split() for l in open(f))]
lat = {t // 100: list(map(int, w)) for f in glob.glob(d + '/bench*') for t, k, w in read(f) if k == 'lat'}
busy = sorted(t for t, h in lat.items() if sum(h) > 50)
t0 = t1 = busy[0]
for t in busy:
    if t - t1 < 20 or t - t0 < 300: t1 = t
T = range(t0, t1 - 10)
def pct(ts, q=.99):
    h = [sum(x) for x in zip(*[lat[t] for t in ts if t in lat])]
    left = q * sum(h)
    for i, n in enumerate(h):
        if n > left: return round(10 * (i + left / n))
        left -= n
    return 0
nodes = [read(f) for f in sorted(glob.glob(d + '/node*'))]
ends = dict(written='write', merged='merge', scrubbed='scrub', compared='compare', released='barrier')
on = C.defaultdict(set); sec = C.defaultdict(C.Counter); out = C.Counter(); cps = []; room = []; rows = C.Counter(); slow = C.defaultdict(list); ref = C.Counter()
for n, ev in enumerate(nodes):
    at = {}; last = None
    for t, k, w in ev:
        s = sec[(t // 100 - t0) // (10 * step)]; inside = t // 100 in T; g = w[0] if w else ''
        at[k, g] = t
        if k in ends and (ends[k], g) in at:
            for x in range(at[ends[k], g] // 100, t // 100 + 1): on[ends[k]].add(x); on[ends[k], n].add(x)
        if not inside: continue
        if k == 'freeze' and w[2] == 'true': on['frz'] |= {t // 100, t // 100 + 1}
        if k == 'finish' and int(w[1]) > 5:
            cps.append((at['write', g] - at['freeze', g], at['written', g] - at['write', g], t - at['written', g], int(w[1])))
            if w[2] == 'true': on['carry'] |= set(range(at['written', g] // 100, t // 100 + 1)); on['fin'] |= {t // 100, t // 100 + 1}; s['dirty'] = max(s['dirty'], int(w[1]))
        if k == 'room' and int(g) > 5: room.append((int(g), int(w[1])))
        if k == 'rows': rows[g] += int(w[1])
        if k == 'sec':
            v = list(map(int, w))
            if last:
                for i, name in enumerate(['user', 'sys', 'flt', 'gc']): s[name] += v[i] - last[i]
                s['n'] += 1
            s['mem'] = max(s['mem'], v[5]); last = v
        if k == 'count':
            if w[1] in ('reads', 'cp', 'mg'): s[w[1]] += int(w[0])
            else: ref[(t // 100 - t0) // 10, w[-1]] += int(w[0]); s['ref'] += int(w[0])
        if k == 'slow':
            slow[g].append(int(w[1])); s[g] = max(s[g], int(w[1]))
            if int(w[1]) > 30: on['slow' + g] |= {t // 100, t // 100 + 1}
        if k == 'output' and g != 'move': out['t%s:%s>%s' % tuple(w[-4:-1])] += int(w[-1])
if full: print('sec p50 p99 user sys gc flt reads mem dirty sync cp mg mrg%')
for i in range(len(T) // (10 * step)):
    ts = T[i * 10 * step:(i + 1) * 10 * step]; s = sec[i]; n = max(1, s['n'])
    print(i * step, pct(ts, .5), pct(ts), s['user'] // n // 10, s['sys'] // n // 10, s['gc'], s['flt'] // n, s['reads'] // n, s['mem'], s['dirty'], s['sync'], s['cp'] // n // 10**7, s['mg'] // n // 10**7,
          sum(t in on['merge', n] for t in ts for n in range(3)) * 100 // 3 // len(ts), *([k for k in ('scrub', 'compare', 'barrier') if on[k] & set(ts)] if full else []))
print('share/p99:', *['%s %d/%d' % (k[:5], 100 * len(v & set(T)) / len(T), pct(v & set(T))) for k, v in on.items() if isinstance(k, str)], 'all', pct(T))
print('wait,write,carry,MB:', *['%d/%d' % (sorted(c)[len(c) // 2], max(c)) for c in zip(*cps)])
print('frozen,room:', len(room), *['%d/%d/%d' % (min(c), sorted(c)[len(c) // 2], max(c)) for c in zip(*room)], 'krows', *['%s=%d' % (k, v // 3000) for k, v in rows.most_common(12 if full else 7)])
print('slow:', *['%s %dx max %d' % (k, len(v), max(v)) for k, v in slow.items()], 'refused:', *['%d:%s:%d' % (*k, v) for k, v in sorted(ref.items())[:5]])
print('merged MB:', *['%s=%d' % (k, v >> 20) for k, v in out.most_common(14 if full else 7)])
print('worst:', *['%d:%d:%s' % ((t - t0) // 10, pct([t]), ''.join(k[:2] for k, v in on.items() if isinstance(k, str) and t in v)) for t in sorted([max(T[i:i + 20], key=lambda t: pct([t])) for i in range(0, len(T), 20)], key=lambda t: -pct([t]))[:5]])
