#!/usr/bin/env python3
"""Times reading at a centre, on a grid that it starts and removes.

usage: measure.py TWINFS snapshot TREE | immutable TREE [FLAG...] | large FILES DIRS TWINFS-TEST | busy | huge ENTRIES... | shuffled

TREE is a folder that has a copy of the package numpy, for the Python that runs this.
"""

import multiprocessing
import multiprocessing.synchronize
import os
import random
import re
import shutil
import socket
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

LIMIT = 20  # seconds for one command
PAST_A_LOAN = 6  # seconds
USER = 5001


def twinfs(*args: str | Path) -> str:
    return subprocess.run([sys.argv[1], *args], check=True, stdout=subprocess.PIPE, text=True).stdout


@contextmanager
def running(mounted: Path, *args: str | Path) -> Iterator[None]:
    with subprocess.Popen([sys.argv[1], *args], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        try:
            while not os.path.ismount(mounted):
                if process.poll() is not None:
                    sys.exit(f"twinfs {args[0]} has ended")
                time.sleep(0.1)
            time.sleep(3)
            yield
        finally:
            process.terminate()


def ms(work: Callable[[], object]) -> float:
    began = time.monotonic()
    work()
    return (time.monotonic() - began) * 1000


def shell_ms(command: str, cwd: Path) -> float:
    """Returns infinity for a command that passes the limit."""
    began = time.monotonic()
    status = subprocess.run(["timeout", str(LIMIT), "sh", "-c", command], cwd=cwd, stdout=subprocess.DEVNULL, check=False).returncode
    if status not in (0, 124):
        sys.exit(f"{command} failed")
    return float("inf") if status else (time.monotonic() - began) * 1000


def snapshot(mounts: Path, tree: str) -> None:
    (mounts / "northgate/p").mkdir()
    twinfs("quota", "set", "project", "/p", "--bytes", "10GiB")
    twinfs("cp", "-a", tree, mounts / "northgate/p/env")
    twinfs("snapshot", "create", "/p", "s")
    time.sleep(PAST_A_LOAN)
    frozen = mounts / "plain/p/.twinfs-snapshots/s/env"
    jobs = {
        "import": f"PYTHONPATH={{}} OPENBLAS_NUM_THREADS=1 {sys.executable} -B -c 'import numpy'",
        "ls -lR": "ls -lR {}",
        "cat": "find {} -name '*.py' -exec cat -- '{{}}' +",
    }
    bound = mounts / "bound"
    bound.mkdir()
    subprocess.run(["mount", "--bind", frozen, bound], check=True)
    try:
        for job, command in jobs.items():
            times: list[float] = []
            for place, path in {"local": tree, "snapshot": frozen, "bound": bound, "live": mounts / "other/p/env"}.items():
                if place == "bound" and times[0] == float("inf"):
                    continue
                times = [shell_ms(command.format(path), mounts)]
                if times[0] < LIMIT * 1000 / 4:
                    times.append(statistics.median(shell_ms(command.format(path), mounts) for _ in range(3)))
                if len(times) > 1 and place in ("snapshot", "bound"):
                    time.sleep(PAST_A_LOAN)
                    times.append(shell_ms(command.format(path), mounts))
                print(f"{job}, {place}: first, again, after a pause, ms:", *(f"{t:.0f}" for t in times))
    finally:
        subprocess.run(["umount", bound], check=True)


LOADER = """
import os, sys, time
names = [os.path.join(d, f) for d, _, files in os.walk(sys.argv[1]) for f in files]
names = [n for n in names if os.path.getsize(n) < 16384]
began = time.monotonic()
for name in names * 3:
    fd = os.open(name, os.O_RDONLY)
    os.read(fd, 16384)
    os.close(fd)
print((time.monotonic() - began) * 1e6 / len(names) / 3)
"""
REREADER = """
import os, sys, time
fd, began = os.open(sys.argv[1] + "/large", os.O_RDONLY), time.monotonic()
while os.read(fd, 4096):
    pass
print((time.monotonic() - began) * 1e3)
"""


def as_user(*command: str | Path, **environment: str) -> tuple[float, str]:
    """Returns a command's milliseconds, and what it printed."""
    began = time.monotonic()
    done = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, user=USER, group=USER, extra_groups=[], cwd="/", env=environment)
    return (time.monotonic() - began) * 1000, done.stdout


def add_centre() -> tuple[str, ...]:
    """Returns the flags for a mount of a centre that knows the user."""
    twinfs("user", "add", "bob")
    twinfs("centre", "add", "harwell")
    twinfs("centre", "map", "harwell", "bob", str(USER))
    twinfs("centre", "map", "harwell", "bob", str(USER), "--group")
    twinfs("credential", "issue", "centre/harwell")
    return "--credential", "harwell", "--allow-other"


def immutable(mounts: Path, tree: str, *flags: str) -> None:
    """An ordinary user reads another's tree, in each place by turns. The mounts have a centre's credential, and then the flags."""
    (Path(tree) / "large").write_bytes(random.randbytes(64 << 20))
    (mounts / "northgate/home/ada").mkdir(parents=True)
    for name in ("env", "live"):
        twinfs("cp", "-a", tree, mounts / "northgate/home/ada" / name)
    twinfs("immutable", "on", "/home/ada/env")
    flags = (*add_centre(), *flags)
    jobs: dict[str, Callable[[Path], float]] = {
        "import, ms": lambda top: as_user(sys.executable, "-B", "-c", "import numpy", PYTHONPATH=str(top), OPENBLAS_NUM_THREADS="1")[0],
        "ls -lR, ms": lambda top: as_user("/bin/ls", "-lR", top)[0],
        "open, read and close, µs": lambda top: float(as_user(sys.executable, "-c", LOADER, top)[1]),
        "64 MiB by 4 KiB, ms": lambda top: float(as_user(sys.executable, "-c", REREADER, top)[1]),
    }
    own, bound, shared, lent = (mounts / name for name in ("own", "bound", "shared", "lent"))
    bound.mkdir()
    with (
        extra_mount(own, *flags, "--subdir", "/home/ada/env"),
        extra_mount(shared, *flags),
        extra_mount(lent, *flags, "--default-permissions=true", "--kernel-cache"),
    ):
        subprocess.run(["mount", "--bind", shared / "home/ada/env", bound], check=True)
        places = {"local": Path(tree), "own mount": own, "bind": bound, "full path": shared / "home/ada/env", "live": shared / "home/ada/live"}
        places |= {"full path, lent": lent / "home/ada/env", "live, lent": lent / "home/ada/live"}
        try:
            for job, run in jobs.items():
                rounds = [{place: (run(top), run(top))[1] for place, top in places.items()} for _ in range(5)]
                local = statistics.median(r["local"] for r in rounds)
                print(f"{job}: median, worst, times local")
                for place in places:
                    times = [r[place] for r in rounds]
                    print(f"  {place}: {statistics.median(times):.1f} {max(times):.1f} {statistics.median(times) / local:.2f}")
        finally:
            subprocess.run(["umount", bound], check=True)


def large(mounts: Path, files: str, dirs: str, tester: str) -> None:
    """Freezes, thaws and reports on a tree of old files. Then saves are timed while a fifth of it is read, first with its reads noted."""
    with tempfile.TemporaryDirectory() as source:
        for i in range(int(files) // 10):
            path = Path(f"{source}/d{i % (int(dirs) // 10)}/result-{i:09}.dat")
            path.parent.mkdir(exist_ok=True)
            path.write_bytes(b"x")
        (mounts / "northgate/tree").mkdir()
        for tenth in range(10):
            subprocess.run(["find", source, "-type", "f", "-exec", "touch", "-d", "100 days ago", "{}", "+"], check=True)
            twinfs("cp", "-a", source, f"twinfs:/tree/{tenth}")
    for command in (["immutable", "on"], ["immutable", "off"], ["du", "--by-age"]) * 2:
        print(*command, f"ms: {ms(lambda command=command: twinfs(*command, '/tree')):.0f}")
    bench = [tester, "bench", "--on", mounts / "northgate", "--rate", "3000", "--files", "30000", "--workers", "256", "--json", "--keep"]
    for reading in ("noted", "not noted"):
        readers = [subprocess.Popen([sys.argv[1], "sum", "-r", f"/tree/{tenth}"], stdout=subprocess.DEVNULL) for tenth in range(2)]
        saves = subprocess.run(bench, check=True, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True).stdout
        print(f"saves beside reads that are {reading}:", *re.findall(r'"p(?:50|99)\w*": ?[0-9.]+', saves)[:2], [r.wait() for r in readers])
        time.sleep(PAST_A_LOAN)
    print(twinfs("du", "--by-age", "/tree"), end="")


def keep_changing(path: Path, creates: bool, stop: multiprocessing.synchronize.Event) -> None:
    count = 0
    while not stop.wait(0.05):
        count += 1
        (path / f"log{count if creates else ''}").write_text(str(count))


def probe_ms(path: Path) -> float:
    """Returns the mean time for a miss and a read."""

    def probe() -> None:
        if (path / "absent").exists() or (path / "f").read_text() != "kept":
            sys.exit("a wrong answer")

    times, end = [], time.monotonic() + 4
    while time.monotonic() < end:
        times.append(ms(probe))
        time.sleep(0.02)
    return statistics.mean(times)


def busy(mounts: Path) -> None:
    for load in ("quiet", "overwriting", "creating"):
        top = mounts / "northgate" / load
        (top / "sub").mkdir(parents=True)
        for path in (top, top / "sub"):
            (path / "f").write_text("kept")
        stop = multiprocessing.Event()
        writer = multiprocessing.Process(target=keep_changing, args=(top, load == "creating", stop))
        if load == "quiet":
            stop.set()
        writer.start()
        for mount in ("plain", "centre"):
            here = mounts / mount / load
            probe_ms(here)
            print(f"{load}, {mount}: there, below, ms: {probe_ms(here):.2f} {probe_ms(here / 'sub'):.2f}")
        stop.set()
        writer.join()


def make_files(paths: list[Path], size: int) -> None:
    with ThreadPoolExecutor(128) as threads:
        list(threads.map(lambda path: path.write_bytes(random.Random(path.name).randbytes(size)), paths))


def huge(mounts: Path, *counts: str) -> None:
    """An ordinary user runs each command on a new mount."""
    flags = add_centre()
    for count in counts:
        with tempfile.TemporaryDirectory() as source:
            for i in range(int(count)):
                os.mknod(f"{source}/result-{i:09}.dat", 0o644)
            Path(source).chmod(0o755)
            twinfs("cp", "-r", source, f"twinfs:/{count}")
        time.sleep(PAST_A_LOAN)
        for command in ("ls -f", "find", "du -s", "ls -l"):
            point = mounts / f"{command} {count}"
            with extra_mount(point, *flags):
                took, listed = as_user("/bin/sh", "-c", f'cd "$0" && {command} {count}', point)
            print(f"{command} of {count}: {took:.0f} ms, {len(listed.splitlines())} lines", flush=True)


def read_checked(path: Path) -> int:
    data = path.read_bytes()
    if data != random.Random(path.name).randbytes(len(data)):
        raise ValueError(f"wrong bytes in {path}")
    return len(data)


def shuffled(mounts: Path) -> None:
    names = [f"d{i % 100}/{i}" for i in range(10_000)]
    for i in range(100):
        (mounts / f"northgate/d{i}").mkdir()
    make_files([mounts / "northgate" / name for name in names], 24_000)
    time.sleep(PAST_A_LOAN)

    with socket.create_server(("127.0.0.1", 0)) as spare:
        metrics = f"127.0.0.1:{spare.getsockname()[1]}"

    def fetched() -> float:
        with urllib.request.urlopen(f"http://{metrics}/metrics") as page:
            return float(page.read().split(b'twinfs_content_cache_fetched_bytes_total{from="stores"} ')[1].split()[0])

    for room in ("64MiB", "1GiB"):
        with extra_mount(mounts / room, "--cache-memory", room, "--metrics", metrics), multiprocessing.Pool(4) as pool:
            for epoch in (1, 2):
                before, began = fetched(), time.monotonic()
                read = sum(pool.map(read_checked, [mounts / room / name for name in random.sample(names, len(names))], 64))
                print(f"cache of {room}, pass {epoch}: fetched/read {(fetched() - before) / read:.2f}, {time.monotonic() - began:.1f} s")


@contextmanager
def extra_mount(point: Path, *flags: str) -> Iterator[None]:
    """The kernel checks no permissions there, as with a centre's credential. It does on the grid's own mounts."""
    point.mkdir()
    with running(point, "mount", point, "--credential", "admin", "--site", "northgate", "--lab-place", "centre", "--default-permissions=false", *flags):
        yield


def main() -> None:
    grid = Path(tempfile.mkdtemp())
    grid.chmod(0o755)
    os.environ["TWINFS_CONFIG"] = str(grid / "cluster.toml")
    mounts = grid / "mnt"
    with (
        running(mounts / "centre", "up", "--dir", grid, "--centres", "1", "--stores", "2"),
        extra_mount(mounts / "plain"),
        extra_mount(mounts / "other"),
    ):
        {"snapshot": snapshot, "immutable": immutable, "large": large, "busy": busy, "huge": huge, "shuffled": shuffled}[sys.argv[2]](mounts, *sys.argv[3:])
    shutil.rmtree(grid)


if __name__ == "__main__":
    main()
