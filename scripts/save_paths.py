#!/usr/bin/env python3
"""save_paths.py PATH[:TUNING]...: one grid for each; prints latencies and costs a file."""
import json, os, subprocess as sp, sys, tempfile, time, shutil
from concurrent.futures import ThreadPoolExecutor
BIN, YARD = os.path.abspath('bin/twinfs'), os.path.abspath('bin/yardstick')
def yard(*a):
    r = sp.run([YARD, *map(str, a)], capture_output=True, text=True)
    if r.returncode: raise RuntimeError(r.stderr[-200:])
    return json.loads(r.stdout)
def measure(variant):
    path, _, tuning = variant.partition(':')
    d = tempfile.mkdtemp(); env = dict(os.environ, SAVE_PATH=path, TWINFS_CONFIG=d + '/cluster.toml')
    up = sp.Popen([BIN, 'up', '--dir', d, '--centres', '1', '--mounts', '2'] + (['--set', tuning] if tuning else []), env=env, stdout=sp.PIPE, stderr=sp.DEVNULL, text=True)
    lab = lambda c: [l.split() for l in sp.run([BIN, 'lab', c], env=env, capture_output=True, text=True).stdout.splitlines()[1:]]
    try:
        for line in up.stdout:
            if line.startswith('ready'): break
        mnt = lambda *n: ','.join(d + '/mnt/' + x for x in n)
        def one(place):
            yard('save', '-on', mnt(place), '-workers', 1, '-settle', '50ms', '-files', 10, '-size', 262144)
            p = [yard('save', '-on', mnt(place), '-workers', 1, '-settle', '50ms', '-files', 50, '-size', s)['ms']['save']['p50'] for s in (4096, 65536, 262144)]
            p.append(yard('append', '-on', mnt(place), '-files', 30, '-size', 4096)['ms']['append']['p50'])
            return place[0] + ' ' + '/'.join('%.1f' % x for x in p)
        with ThreadPoolExecutor() as pool: out = [variant, *pool.map(one, ['northgate', 'southmere', 'centre'])]
        pids = [r[3] for r in lab('ps') if r[3].isdigit()]
        def used():
            cpu = sum(sum(map(int, open(f'/proc/{p}/stat').read().rsplit(')')[1].split()[11:13])) for p in pids) * 10
            disk = sum(int(l.split()[1]) for p in pids for l in open(f'/proc/{p}/io') if l.startswith('write_bytes'))
            return cpu, disk, sum(int(r[3]) for r in lab('link')[1:] if {r[0], r[1]} == {'northgate', 'southmere'})
        names = sorted(os.listdir(d + '/mnt'))[1:]
        for rate in map(int, os.environ.get('RATES', '3000,10000,0').split(',')):
            files = 4 * rate or 60000
            before = used()
            y = sp.Popen([YARD, 'save', '-on', mnt(*names), *f'-own -workers 512 -dirs 64 -files {files} -mixed -size 65536 -rate {rate} -limit 6s -settle 1500ms'.split()], stdout=sp.PIPE, text=True)
            samples, t0 = [], time.time()
            while y.poll() is None: samples.append((time.time() - t0, used())); time.sleep(.4)
            r = json.loads(y.stdout.read()); n = r['saved']
            after = [u for t, u in samples if t < n / r['saved_per_s'] + 1.45][-1]  # settled, and not yet read back
            size = r['saved_mb_per_s'] * 1e6 / r['saved_per_s']
            cpu, disk, link = [(a - b) / n for a, b in zip(after, before)]
            out.append('| %d/s %.1f,%.0f c%.2f d%.1f l%.2f' % (r['saved_per_s'], r['ms']['save']['p50'], r['ms']['save']['p99'], cpu, disk / size, link / size))
        print(*out, flush=True)
    except Exception as e: print(variant, 'failed', e)
    finally:
        up.terminate(); up.communicate(); shutil.rmtree(d, ignore_errors=True)
for v in sys.argv[1:]: measure(v)
