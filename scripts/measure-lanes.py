#!/usr/bin/env python3
"""measure.py LABEL BINARY NODESxCORES RATE SECONDS [KEY=VALUE ...] [cut] [top] [starve]: one run of shipments, in one line."""
import collections, json, os, re, shutil, signal, subprocess, sys, tempfile, threading, time, urllib.request
label, binary, shape, rate, seconds, *more = sys.argv[1:]
seconds, (count, cores) = int(seconds), shape.split('x')
env = dict(w.split('=') for w in more if '=' in w)
data = tempfile.mkdtemp()
cmd = [os.environ['GENERATOR'], 'bench', env.pop('SCENARIO', 'shipments'), '--nodes', count, '--node-cores', cores, '--json', '--rate', rate, '--duration', f'{seconds}s',
       '--residents', env.pop('RESIDENTS', '10000'), '--data', data + '/d', '--binary', os.path.abspath(binary), '--connections', env.pop('CONNS', '0')]
if 'LANES' in env: env['MILLRACE_TEST_LANES'] = env.pop('LANES')
report = open(data + '/report', 'w+')
bench = subprocess.Popen(cmd, stdout=report, stderr=subprocess.PIPE, text=True, env={**os.environ, **env})
log, offering = [], threading.Event()
def read():
    for l in bench.stderr:
        log.append(l)
        if 'offering' in l: offering.set()
    offering.set()
threading.Thread(target=read, daemon=True).start()
offering.wait(); began = time.time()
nodes = [(int(l.split()[0]), m[1]) for l in subprocess.run(['ps', '-ww', '-o', 'pid=,args=', '--ppid', str(bench.pid)], capture_output=True, text=True).stdout.splitlines() if (m := re.search(r'--listen (\S+)', l))]
get = lambda path, n=0: urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f'http://{nodes[n][1]}{path}', timeout=200).read()
def look():
    s = collections.defaultdict(float)
    for n, (pid, _) in enumerate(nodes):
        for l in get('/metrics', n).decode().splitlines():
            if l[0] == '#': continue
            name, value = l.rsplit(' ', 1); name = name.removeprefix('millrace_')
            s[name.split('{')[0]] += float(value)
            if m := re.match(r'lane_busy.*"(\d+)"', name): s[f'lane {m[1]} {n}'] = float(value)
            if m := re.match(r'write_stage_seconds_total.*stage="(\w+)".*', name):
                if '"all"' in name: s['stage ' + m[1]] += float(value)
        f = open(f'/proc/{pid}/stat').read().rsplit(')', 1)[1].split()
        s['cpu'] += (int(f[11]) + int(f[12])) / 100; s['sys'] += int(f[12]) / 100; s['faults'] += int(f[7])
    s['at'] = time.time()
    return s
def rates(a, b): return collections.defaultdict(float, {k: (b[k] - a[k]) / (b['at'] - a['at']) for k in b})
pprof = lambda *args: subprocess.run(['go', 'tool', 'pprof', '-unit', 's', *args], capture_output=True, text=True).stdout
short = lambda name: re.sub(r'\[.*\]|\(inline\)|[()*]|.*/', '', name).strip().removeprefix('runtime.')[-30:]
def top(file, span, n, *args): return ' '.join(f'{short(m[2])}={float(m[1]) / span:.2f}' for m in list(re.finditer(r'^ *([0-9.]+)s +\S+% +\S+% +\S+ +\S+% +(.*)$', pprof('-top', *args, file), re.M))[:n])
line, extra, N = f'{label} {shape} {rate}:', '', len(nodes)
timeline = []
def watch():
    def peek():
        s = collections.defaultdict(float, at=time.time())
        for l in get('/metrics').decode().splitlines():
            if re.match('millrace_(request_seconds_[sc]|log_sync|store_c)|go_gc_duration_seconds_count|go_memstats_heap_sys', l): s[l.split('{')[0].split()[0]] += float(l.rsplit(' ', 1)[1])
        s['disk'] = int(re.search(r'\nwrite_bytes: (\d+)', open(f'/proc/{nodes[0][0]}/io').read())[1])
        f = open(f'/proc/{nodes[0][0]}/stat').read().rsplit(')', 1)[1].split()
        s['sys'] = int(f[12]) / 100; s['cpu'] = int(f[11]) / 100 + s['sys']
        return s
    a = peek()
    while time.time() < began + seconds - 1:
        time.sleep(1); b = peek(); r = rates(a, b); a = b
        timeline.append((1e3 * r['millrace_request_seconds_sum'] / max(1, r['millrace_request_seconds_count']), f"{b['at'] - began:.0f}s:{1e3 * r['millrace_request_seconds_sum'] / max(1, r['millrace_request_seconds_count']):.0f}ms,sync{1e3 * r['millrace_log_sync_seconds_total'] / max(1, r['millrace_log_syncs_total']):.0f},{r['disk'] / 1e6:.0f}MB,cpu{r['cpu']:.1f}/{r['sys']:.1f},gc{r['go_gc_duration_seconds_count']:.0f},+{r['go_memstats_heap_sys_bytes'] / 1e6:.0f}"))
def starve():
    for _ in range(83):
        os.kill(nodes[0][0], signal.SIGSTOP); time.sleep(.04); os.kill(nodes[0][0], signal.SIGCONT); time.sleep(.02)
try:
    if 'line' in more: threading.Thread(target=watch, daemon=True).start()
    time.sleep(7)
    a = look()
    if 'starve' in more:
        for step in [lambda: time.sleep(2), starve] + [lambda: time.sleep(3)] * 4:
            step(); b = look(); r = rates(a, b); a = b
            line += f" | done={r['events_total'] / 24.03:.0f} cores={r['cpu']:.1f} resent={100 * r['resent_total'] / max(1, r['sent_total']):.1f}% faults={r['faults']:.0f} ms={1e3 * r['request_seconds_sum'] / max(1, r['request_seconds_count']):.0f}"
    else:
        span = seconds - 8
        if 'top' in more: open(data + '/cpu', 'wb').write(get(f'/debug/pprof/profile?seconds={span}'))
        time.sleep(max(0, began + seconds - .7 - time.time()))
        r = rates(a, look()); done = r['events_total'] / 24.03
        if 'MR_MUTEX' in env: open(data + '/mutex', 'wb').write(get('/debug/pprof/mutex'))
        lanes = [v for k, v in r.items() if k.startswith('lane ') and not k.startswith('lane 0')]
        line += f" done={done:.0f} us={1e6 * r['cpu'] / done:.0f} sys={1e6 * r['sys'] / done:.0f} cores={r['cpu'] / N:.2f} l0={max(r[f'lane 0 {n}'] for n in range(N)):.2f} lmax={max(lanes, default=0):.2f}"
        line += f" syncs={r['log_syncs_total'] / N:.0f}x{1e3 * r['log_sync_seconds_total'] / max(1, r['log_syncs_total']):.1f}ms frames={r['frames_sent_total'] / N:.0f} slowwakes={100 * r['slow_wakes'] / max(1, r['wakes']):.1f}% mutex={r['mutex_wait'] / N:.2f} flt={r['faults'] / N:.0f}"
except Exception as e: line += f' failed: {e!r}'
if 'cut' in more: time.sleep(1); bench.send_signal(signal.SIGINT)
try: bench.wait(240)
except subprocess.TimeoutExpired: bench.send_signal(signal.SIGINT); bench.wait()
try:
    report.seek(0); r = json.load(report)
    line += f" p50={max(v['p50Ms'] for v in r['requests'].values()):.0f} p99={r['p99Ms']:.0f} refused={100 * r['refused'] / r['offered']:.2f}% wrong={r['wrong']} checked={r['journalsRead']} gen={r['generatorLoad']:.2f}"
    line += ' cut' if r.get('unfinished') else ' kept' if r['withinLimits'] else f" missed {str(r.get('missed'))[:120]}"
    if r['wrong']: line += ' ' + r['wrongExamples'][0][:200]
except Exception as e: line += f' no report: {"".join(log[-4:])[-600:]}'
if os.path.exists(data + '/cpu'):
    extra += 'LOOPS ' + ' '.join(f'{name}={float(s) / span:.2f}' for s, name in re.findall(r'([0-9.]+)s \(.*\): (\w+)', pprof('-tags', data + '/cpu')))
    extra += '\nFLAT ' + top(data + '/cpu', span, 18)
    cum = pprof('-top', '-cum', '-nodefraction', '0.0005', data + '/cpu')
    extra += '\nCUM ' + ' '.join(f'{short(f)}={float(m[1]) / span:.2f}' for f in ['gcBgMarkWorker', 'gcAssistAlloc', 'runtime.schedule', 'runtime.mallocgc', 'runtime.lock2', 'lockSlow', 'session).read', 'Checkpoint).Write', 'compact1', 'goroutine).Post', 'dispatch.(*Dispatcher).match'] if (m := re.search(rf'([0-9.]+)s +\S+% +\S*{re.escape(f)}( \(inline\))?$', cum, re.M)))
if os.path.exists(data + '/mutex'): extra += '\nMUTEX ' + top(data + '/mutex', seconds, 7, '-hide', r'^(sync|runtime|internal)[./]')
if timeline: extra = ' '.join(t for ms, t in timeline if ms >= sorted(timeline)[-min(len(timeline), 9)][0] or t == sorted(timeline)[len(timeline) // 2][1]) + ' ' + extra
if 'line' in more and isinstance(r, dict) and 'requests' in r: extra += ' P99 ' + ' '.join(f"{k}={v['p99Ms']:.0f}" for k, v in r['requests'].items())
print(extra[:1600] + '\n' * bool(extra) + line, flush=True)
shutil.rmtree(data, ignore_errors=True)
