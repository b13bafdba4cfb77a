#!/usr/bin/env python3
"""shares.py PERF.DATA PATTERN N prints the inclusive shares of a core, and the largest own ones."""
import sys, re, subprocess, collections as C
text = subprocess.run(['perf', 'script', '-i', sys.argv[1], '-F', 'ip,sym', '--no-inline'], capture_output=True, text=True).stdout
inc, own, n = C.Counter(), C.Counter(), 0
for s in text.split('\n\n'):
    f = [l.split(None, 1)[-1] for l in s.strip().split('\n') if l]
    if f: n += 1; own[f[0]] += 1; inc.update(set(f))
short = lambda k: re.sub(r'[(*)]', '', k.split('/')[-1].split('.', 1)[-1])[-26:]
print(*['%s %.1f' % (short(k), 100 * v / n) for k, v in inc.most_common() if re.search(sys.argv[2], k)][:int(sys.argv[3])], sep=',')
print('OWN', *['%s %.1f' % (short(k), 100 * v / n) for k, v in own.most_common(int(sys.argv[3]) // 3)], sep=',')
