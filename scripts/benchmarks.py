#!/usr/bin/env python3
"""Runs the rows of docs/benchmarks.md, each on a new grid, and prints a line for each.

usage: scripts/benchmarks.py TWINFS [ROW...]

TWINFS is the binary to measure. To compare two builds, run this for each in turn.
Set TMPDIR to choose the disk. Set LOAD to a binary whose `bench` is to make the load, if
TWINFS is too old to have all of it. The row unix_tools needs strace and rsync.
"""

import contextlib
import json
import math
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

twinfs = loader = None


def run(*command):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def timed(*command):
    began = time.monotonic()
    run(*command)
    return time.monotonic() - began


def load(workload, on, read_from, **flags):
    """Runs a workload through mounts. Returns the phases' rates, and the latencies."""
    options = [f"--{name}={value}" for name, value in flags.items()]
    result = json.loads(run(loader, "bench", workload, "--json", "--on", on, "--from", read_from, *options))
    return [(p["per_s"], p["mb_per_s"]) for p in result["phases"]], result["ms"]


class Grid:
    def __init__(self, folder):
        self.folder = folder
        self.near, self.far = f"{folder}/mnt/northgate", f"{folder}/mnt/southmere"
        self.all_near, self.all_far = (",".join([m, m + "-2", m + "-3", m + "-4"]) for m in (self.near, self.far))

    def command(self, *words):
        return loader if words[0] == "bench" else twinfs, "--config", f"{self.folder}/cluster.toml", *words

    def process(self, name):
        """Returns the words of a node's line in `twinfs lab ps`."""
        return next(line.split() for line in run(*self.command("lab", "ps")).splitlines() if line.split()[0] == name)

    def pid(self, name):
        return next(word for word in self.process(name) if word.isdigit())

    def spent(self):
        """Returns the processor seconds that the nodes have used, and the bytes that they have written."""
        seconds = written = 0
        for pid in re.findall(r"running\s+(\d+)", run(*self.command("lab", "ps"))):
            seconds += sum(map(int, open(f"/proc/{pid}/stat").read().split()[13:15])) / os.sysconf("SC_CLK_TCK")
            written += int(re.search(r"^write_bytes: (\d+)", open(f"/proc/{pid}/io").read(), re.M)[1])
        return seconds, written

    def late_acks(self):
        """Returns how many of the far servers' acknowledgements have taken over 50 ms."""
        url = next((word for word in self.process("northgate-meta1") if word.startswith("http")), None)
        if not url:
            return math.nan
        text = urllib.request.urlopen(url + "/metrics").read().decode()
        count = lambda le: sum(map(float, re.findall(rf'journal_ack_seconds_bucket{{follower="south.*le="{le}"}} (\S+)', text)))
        return count(".Inf") - count("0.05")


@contextlib.contextmanager
def grid(*flags, under=None):
    folder = tempfile.mkdtemp(dir=under)
    up = subprocess.Popen([twinfs, "up", "--dir", folder, "--mounts", "4", *flags], stdout=subprocess.PIPE, text=True)
    try:
        next(line for line in up.stdout if line.startswith("ready"))
        time.sleep(1)
        yield Grid(folder)
    finally:
        up.terminate()
        up.communicate()
        shutil.rmtree(folder)


CENSUS = {"census": "true", "size": 65536}


def steady(g, rate, seconds, inside="", **flags):
    on, read_from = (",".join(m + inside for m in mounts.split(",")) for mounts in (g.all_near, g.all_far))
    phases, ms = load("save", on, read_from, workers=512, dirs=64, files=rate * seconds, rate=rate, **CENSUS, **flags)
    return phases[0][0], ms["save"]


def main_number(under=None, rates=(2000, 4000, 6000, 8000, 10000, 14000), seconds=8):
    """Gives the rate, p50 and p99, then a file's processor time and disk writes, with reading it back."""
    for rate in rates:
        with grid(under=under) as g:
            before = g.spent()
            saved, ms = steady(g, rate, seconds, limit=f"{seconds}s")
            cpu, written = ((now - then) / (saved * seconds) for now, then in zip(g.spent(), before))
            yield f"{rate}:{saved:.0f}/s,{ms['p50']:.1f},{ms['p99']:.1f},{cpu * 1e6:.0f}us,{written / 1e3:.0f}KB"


def explain(g):
    """Returns the largest stages of the saves at p99, as the mounts saw them. An older binary has none."""
    rows = [line.split() for line in subprocess.run(g.command("slow"), capture_output=True, text=True).stdout.splitlines()]
    if not rows:
        return ""
    names, times = (next(row[2:] for row in rows if row[0] == label) for label in ("ms", "p99"))
    largest = sorted(zip(map(float, times), names), reverse=True)[:3]
    return "(" + " ".join(f"{name} {ms:.0f}" for ms, name in largest) + ")"


def both_sites(own, cases, *flags):
    """The number, at each rate for so many seconds. Gives the rate, p50, p99, and a file's processor time with reading it back."""
    for rate, seconds in cases:
        with grid(*flags) as g:
            near, far = g.all_near.split(","), g.all_far.split(",")
            before, _ = g.spent()
            phases, ms = load(
                "save", ",".join(near[:2] + far[:2]), f"{far[2]},{near[2]}", own=own, workers=512, dirs=64,
                files=rate * seconds, rate=rate, limit=f"{seconds + 2}s", **CENSUS,
            )
            cpu = (g.spent()[0] - before) / ms["save"]["count"]
            yield f"{rate}:{phases[0][0]:.0f}/s,{ms['save']['p50']:.1f},{ms['save']['p99']:.1f},{cpu * 1e6:.0f}us{explain(g)}"


def own_directories():
    return both_sites("true", [(2000, 4), (4000, 4), (10000, 4), (20000, 4), (20000, 30)])


def shared_directories():
    return both_sites("false", [(500, 4), (2000, 4), (10000, 4), (10000, 60)])


def median_ms(call, count=40):
    times = []
    for n in range(count):
        began = time.monotonic()
        call(n)
        times.append(1000 * (time.monotonic() - began))
    return f"{sorted(times)[count // 2]:.1f}"


def each_place():
    """One writer's p50 at each site and at a centre: saves of census files, 64 KiB and 256 KiB; mkdir, rename, unlink; append."""
    has_centres = "--centres" in run(twinfs, "up", "--help")
    with grid(*["--centres", "1"] * has_centres) as g:
        for on in [g.near, g.far] + [f"{g.folder}/mnt/centre"] * has_centres:
            other = g.far if on == g.near else g.near
            sizes = CENSUS, {"size": 64 << 10}, {"size": 256 << 10}
            times = [f"{load('save', on, other, workers=1, dirs=1, files=40, **size)[1]['save']['p50']:.1f}" for size in sizes]
            root = tempfile.mkdtemp(dir=on)
            make_tree(root, 1, 40)
            times.append(median_ms(lambda n: os.mkdir(f"{root}/m{n}")))
            times.append(median_ms(lambda n: os.rename(f"{root}/d0/f{n}", f"{root}/d0/g{n}")))
            times.append(median_ms(lambda n: os.unlink(f"{root}/d0/g{n}")))
            times.append(f"{load('append', on, other, workers=1, dirs=1, files=40, size=1 << 20)[1]['append']['p50']:.1f}")
            yield ",".join(times)


def in_memory():
    return main_number("/dev/shm", (10000,))


def with_quotas():
    """The main number in a plain directory, and in a project with limits and a trash."""
    for project in False, True:
        with grid() as g:
            os.mkdir(f"{g.near}/p")
            if project:
                run(*g.command("quota", "set", "project", "/p", "--bytes", "1TiB", "--files", "10000000"))
                run(*g.command("trash", "on", "/p", "--keep", "7d"))
            saved, ms = steady(g, 6000, 5, "/p")
            most, _ = steady(g, 100000, 5, "/p", limit="3s")
            yield f"{saved:.0f}/s,{ms['p99']:.1f} flat out {most:.0f}/s"


def one_writer():
    with grid() as g:
        for on, read_from in (g.near, g.far), (g.far, g.near):
            _, ms = load("save", on, read_from, workers=1, dirs=1, files=100, destage="1s", **CENSUS)
            yield f"save {ms['save']['p50']:.1f} read {ms['read']['p50']:.2f}"


def burst():
    with grid() as g:
        before = g.late_acks()
        phases, _ = load("save", g.all_near, g.all_far, workers=512, dirs=64, files=200000, size=4096, limit="15s")
        peak = re.search(r"VmHWM:\s*(\d+)", open(f"/proc/{g.pid('northgate-mount')}/status").read())[1]
        yield f"{phases[0][0]:.0f}/s late {g.late_acks() - before:.0f} (and {before:.0f} as the grid started) mount {int(peak) >> 10}MiB"


def one_directory():
    with grid() as g:
        for on, read_from in (g.near, g.far), (g.far, g.near):
            phases, _ = load("save", on, read_from, workers=512, dirs=1, files=200000, size=4096, limit="2s")
            yield f"{phases[0][0]:.0f}/s"


def append():
    with grid() as g:
        for size in 1 << 20, 1 << 30:
            _, ms = load("append", g.near, g.far, workers=1, dirs=1, files=100, size=size)
            yield f"{ms['append']['p50']:.1f}"


def large_file():
    for flags, size in ((), 2 << 30), (("--mbit", "2000"), 1 << 30):
        with grid(*flags) as g:
            phases, _ = load("save", g.near, g.far, workers=1, dirs=1, files=1, size=size)
            yield f"write {phases[0][1]:.0f} read {phases[1][1]:.0f}"
    with tempfile.NamedTemporaryFile() as f:
        yield f"disk {2147 / timed('dd', 'if=/dev/zero', 'of=' + f.name, 'bs=1M', 'count=2048', 'conv=fsync', 'status=none'):.0f}"


def large_file_by_dd():
    """MB/s with a program that does nothing to the bytes: written, read at the other site, and written to the bare disk."""
    dd = lambda *words: f"{2147 / timed('dd', 'bs=1M', 'count=2048', 'status=none', *words):.0f}"
    with grid() as g:
        yield "write " + dd("if=/dev/zero", f"of={g.near}/f", "conv=fsync")
        yield "read " + dd(f"if={g.far}/f", "of=/dev/null")
        yield "disk " + dd("if=/dev/zero", f"of={g.folder}/f", "conv=fsync")


def make_tree(root, dirs, files):
    for d in range(dirs):
        os.makedirs(f"{root}/d{d}")
        for n in range(files):
            with open(f"{root}/d{d}/f{n}", "wb") as f:
                f.write(os.urandom(4096))


def must_commit(command):
    """Runs a command, and counts its calls that have to be safe when they return."""
    calls = "open|creat|close|mkdir|rename|link|symlink|unlink|rmdir|f?ch(mod|own)|lchown|utime"
    with tempfile.TemporaryDirectory() as traces:
        run("strace", "-ff", "-z", "-o", f"{traces}/trace", "-e", f"trace=/^({calls})", *command)
        return sum(commits_in(open(f"{traces}/{name}")) for name in os.listdir(traces))


def commits_in(trace):
    """Work on a file that is open for writing can wait for its close, but O_EXCL cannot."""
    count, writing = 0, set()
    for line in trace:
        if not (match := re.match(r"(\w+)\((\w*).* = (\d+)", line)):
            continue
        call, fd, result = match.groups()
        if call.startswith(("open", "creat")):
            count += "O_EXCL" in line
            if call == "creat" or re.search("O_WRONLY|O_RDWR", line):
                writing.add(result)
        elif call == "close":
            count += fd in writing
            writing.discard(fd)
        else:
            count += fd not in writing
    return count


def unix_tools(dirs=5, each=20):
    """Gives the time for each file, and beside it the calls for each file that must commit."""
    with grid() as g, tempfile.TemporaryDirectory() as local:
        tree, files = f"{local}/tree", dirs * each
        make_tree(tree, dirs, each)
        run("tar", "cf", f"{local}/tar", "-C", local, "tree")
        for tool in ("cp", "-r", tree), ("tar", "xf", f"{local}/tar", "-C"), ("rsync", "-a", tree):
            calls, times = must_commit((*tool, tempfile.mkdtemp(dir=local))), []
            for on, read_from in (g.near, g.far), (g.far, g.near):
                to = tempfile.mkdtemp(dir=on)
                times.append(1000 * timed(*tool, to) / files)
                run("diff", "-r", tree, f"{to.replace(on, read_from)}/tree")
            yield f"{tool[0]} {calls / files:.2f} calls {times[0]:.1f} ms, other site {times[1]:.1f}"


def own_tools():
    with grid() as g, tempfile.TemporaryDirectory(dir="/dev/shm") as local:
        make_tree(local, 100, 1000)
        yield f"cp {100000 / timed(*g.command('cp', '-r', local, 'twinfs:/tree')):.0f}/s"
        run("diff", "-r", f"{local}/d99", f"{g.far}/tree/d99")
        yield f"rm {100000 / timed(*g.command('rm', '-r', '/tree')):.0f}/s"


def metadata():
    with grid() as g:
        flags = "bench", "meta", "--json", "--keep", "--limit=3s", "--files=50000"
        yield f"four {json.loads(run(*g.command(*flags, '--workers=2048')))['operations_per_s']}"
        run("taskset", "-apc", "0-7", g.pid("northgate-meta1"))
        alone = g.command(*flags, "--site=northgate", "--server=northgate-meta1")
        yield f"alone {json.loads(run('taskset', '-c', f'8-{os.cpu_count() - 1}', *alone))['operations_per_s']}"


def faults(rate=10000):
    """A fault strikes 1 s into a load. A second load is timed from 10 s after it."""
    for target in "northgate-store1", "northgate-meta1", "northgate":
        with grid() as g, ThreadPoolExecutor() as pool:
            through = pool.submit(steady, g, rate, 10, limit="10s", destage="5s")
            time.sleep(1.7)  # making the directories takes 0.7 s
            run(*g.command("lab", "kill", target))
            time.sleep(9.3)
            _, after = steady(g, rate, 3)
            yield f"max {through.result()[1]['max']:.0f} then {after['p99']:.1f}"


ROWS = [
    own_directories, shared_directories, each_place, main_number, in_memory, with_quotas, one_writer, burst,
    one_directory, append, large_file, large_file_by_dd, unix_tools, own_tools, metadata, faults,
]


def until_failure(results):
    """An older binary may lack a command, or fail a call. The other rows still run."""
    try:
        yield from results
    except subprocess.CalledProcessError as failure:
        yield f"FAILED with status {failure.returncode}"


def main(binary, *names):
    global twinfs, loader
    twinfs, loader = os.path.abspath(binary), os.path.abspath(os.environ.get("LOAD", binary + "-test"))
    for row in ROWS:
        if not names or row.__name__ in names:
            print(row.__name__, " | ".join(until_failure(row())), flush=True)


if __name__ == "__main__":
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    main(*sys.argv[1:])
