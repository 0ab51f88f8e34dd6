#!/usr/bin/python3
"""Times ordinary tools and parallel jobs, as an ordinary user at a centre, on a grid that it starts and removes. It needs root.

usage: measure.py TWINFS CASE...

The cases are in CASES, below. After each figure come the requests that the metadata servers had meanwhile.
"rendezvous" needs PyTorch, in the Python that $TORCH_PYTHON names. "sh:SCRIPT" times a script in an empty directory.
$MACHINES is the number of mounts, at least three.
"""

import collections
import contextlib
import fcntl
import itertools
import multiprocessing
import os
import random
import re
import sqlite3
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).parent.parent / "finds"))
from harness import Grid

USER, MACHINES = 2001, int(os.environ.get("MACHINES", "7"))
now = time.monotonic
servers: list[str] = []  # the addresses of their metrics


def requests() -> collections.Counter[str]:
    counts: collections.Counter[str] = collections.Counter()
    for server in servers:
        with urllib.request.urlopen(server + "/metrics") as page:
            for kind, count in re.findall(r'^twinfs_requests_total\{.*kind="(\w+)".*\} (\S+)', page.read().decode(), re.MULTILINE):
                counts[kind] += int(float(count))
    del counts["keep_alive"], counts["upkeep"], counts["get_status"]
    return counts


@contextlib.contextmanager
def timed(what: str, figure: Callable[[float], str]) -> Iterator[None]:
    before, began = requests(), now()
    yield
    shown = figure(now() - began)
    print(f"{what}: {shown}   ({', '.join(f'{n} {kind}' for kind, n in (requests() - before).most_common(9))})", flush=True)


def each(count: int) -> Callable[[float], str]:
    return lambda took: f"{took / count * 1000:.1f} ms each"


def seconds(took: float) -> str:
    return f"{took:.2f} s"


def sh(script: str, cwd: Path) -> None:
    subprocess.run(["bash", "-ec", script], cwd=cwd, check=True)


def ranks(count: int, work: Callable[[int], Any]) -> list[Any]:
    """Runs work in that many processes."""
    results = multiprocessing.Queue()
    started = [multiprocessing.Process(target=lambda r=r: results.put((r, work(r)))) for r in range(count)]
    for process in started:
        process.start()
    got = dict(results.get(timeout=150) for _ in started)
    return [got[r] for r in range(count)]


def save(path: Path | str, data: bytes = b"x" * 4096, flags: int = 0) -> None:
    fd = os.open(path, os.O_CREAT | os.O_WRONLY | flags, 0o644)
    os.write(fd, data)
    os.close(fd)


def fill(paths: list[Path]) -> None:
    with ThreadPoolExecutor(32) as pool:
        list(pool.map(save, paths))


def copies(dirs: list[Path]) -> None:
    for size in 65536, 65537, 1 << 20, 8 << 20:
        with tempfile.TemporaryDirectory() as source:
            for i in range(30):
                save(f"{source}/{i}", os.urandom(size))
            for flag in "-a", "-r":
                with timed(f"cp {flag}, {size} bytes", each(30)):
                    sh(f"cp {flag} {source} {size}{flag}", dirs[0])


def trees(dirs: list[Path]) -> None:
    for d in range(4):
        (dirs[1] / f"a/{d}").mkdir(parents=True)
    fill([dirs[1] / f"a/{i % 4}/{i}" for i in range(200)])
    time.sleep(6)  # for the maker's holds to end
    for command in "chmod -R g+w a", "setfacl -R -m u:2001:r a", "setfacl -R -m u:2001:rw a", "cp -al a b", "cp -al a c", "chmod -R g-w a":
        with timed(command, each(205)):
            sh(command, dirs[0])


def log(dirs: list[Path]) -> None:
    with timed("a script's commands, with its log on the mount", each(100)):
        sh("(for i in $(seq 100); do echo sample $i; name=$(basename /data/$i); done) > log; test $(wc -l < log) = 100", dirs[0])


def publish(dirs: list[Path]) -> None:
    """Each rank is a process. Another mount makes a file in the shared directory five times a second."""
    for r in range(32):
        (dirs[0] / f"own{r}/tmp").mkdir(parents=True)
    ways = {
        "in a shared directory": lambda r, name: (dirs[0] / f"shared/.{name}", dirs[0] / f"shared/{name}"),
        "from tmp/": lambda r, name: (dirs[0] / f"own{r}/tmp/{name}", dirs[0] / f"own{r}/{name}"),
        "within its own directory": lambda r, name: (dirs[0] / f"own{r}/.{name}", dirs[0] / f"own{r}/{name}"),
        "in a shared directory, by bare names": lambda r, name: (f".{name}", name),
    }
    (dirs[1] / "shared").mkdir()
    for at, (way, names) in enumerate(ways.items()):
        done, end = [], now() + 3

        def work(r: int, at: int = at, names: Any = names, end: float = end) -> int:
            os.chdir(dirs[0] / "shared")
            for i in itertools.takewhile(lambda _: now() < end, itertools.count()):
                if r == 32:
                    save(dirs[1] / f"shared/other-{at}-{i}")
                    time.sleep(0.2)
                    continue
                first, final = names(r, f"{at}-{r}-{i}")
                save(first, flags=os.O_EXCL)
                os.rename(first, final)
                done.append(final)  # noqa: B023
            return len(done)  # noqa: B023

        with timed(f"32 publish {way}", lambda took: f"{sum(counts) / took:.0f} a second"):  # noqa: B023
            counts = ranks(33, work)


def crowd(dirs: list[Path]) -> None:
    """32 ranks on each machine fill one directory."""
    for way in "plainly", "with a rename":
        (dirs[0] / way).mkdir()

        start = now() + 3  # when all have been forked

        def work(r: int, way: str = way, start: float = start) -> int:
            top, end = dirs[r % MACHINES] / way, start + 4
            time.sleep(max(start - now(), 0))
            for i in itertools.count():
                if now() > end:
                    break
                save(top / f".{r}-{i}")
                if way != "plainly":
                    os.rename(top / f".{r}-{i}", top / f"{r}-{i}")
            return i

        with timed(f"{MACHINES} machines fill a directory {way}", lambda _, start=start: f"{sum(counts) / (now() - start):.0f} a second"):  # noqa: B023
            counts = ranks(32 * MACHINES, work)


def deletes(dirs: list[Path]) -> None:
    for machines in 1, 2:
        fill([dirs[2] / str(i) for i in range(480)])
        with timed(f"16 ranks on {machines} mounts delete in one directory", lambda took: f"{480 / took:.0f} a second"):
            ranks(16, lambda r, machines=machines: [(dirs[r % machines] / str(i)).unlink() for i in range(r, 480, 16)])
        assert not os.listdir(dirs[2])


RENDEZVOUS = """
import datetime, os, sys, time, torch.distributed
began, children = time.monotonic(), []
for rank in range(16):
    if pid := os.fork():
        children.append(pid)
        continue
    store = torch.distributed.FileStore(sys.argv[1 + rank % 3] + "/store", 16)
    store.set_timeout(datetime.timedelta(seconds=120))
    store.set(str(rank), str(rank))
    os._exit(any(store.get(str(other)) != b"%d" % other for other in range(16)))
assert not any(os.waitpid(pid, 0)[1] for pid in children)
print(f"PyTorch's rendezvous of 16 ranks on three mounts: {time.monotonic() - began:.1f} s")
"""


def rendezvous(dirs: list[Path]) -> None:
    subprocess.run([os.environ["TORCH_PYTHON"], "-c", RENDEZVOUS, *dirs], check=True)


def flock(dirs: list[Path]) -> None:
    save(dirs[0] / "log", b"")
    end = now() + 8

    def work(r: int) -> list[float]:
        waits = []
        while (began := now()) < end:
            with open(dirs[r % MACHINES] / "log", "a") as f:
                fcntl.flock(f, fcntl.LOCK_EX)
                waits.append(now() - began)
                f.write(f"{r}\n")
        return waits

    with timed("48 processes append under a flock", lambda took: f"{len(waits) / took:.0f} a second, longest wait {max(waits):.1f} s"):
        waits = list(itertools.chain(*ranks(48, work)))
    assert len((dirs[0] / "log").read_text().split()) == len(waits)


def sqlite(dirs: list[Path]) -> None:
    writer = sqlite3.connect(dirs[1] / "db", isolation_level=None)
    writer.executescript("create table t(x); insert into t values (1)")
    reader = sqlite3.connect(dirs[0] / "db")
    with timed("100 SQLite queries", seconds):
        assert all(reader.execute("select sum(x) from t").fetchall() == [(1,)] for _ in range(100))
    with timed("10 inserts on another mount, each then queried", each(10)):
        for total in range(2, 12):
            writer.execute("insert into t values (1)")
            assert reader.execute("select sum(x) from t").fetchall() == [(total,)]
    sh("mkdir fixed; cp db fixed; $TWINFS immutable on fixed > /dev/null", dirs[0])
    reader = sqlite3.connect(dirs[0] / "fixed/db")
    with timed("100 queries in an immutable tree", seconds):
        assert all(reader.execute("select sum(x) from t").fetchall() == [(11,)] for _ in range(100))


def records(dirs: list[Path]) -> None:
    """Ranks on each machine write interleaved records of one file. Some compute for a moment after each."""
    for kind, on_each, pause in ("uneven", 4, 0), ("uneven", 4, 0.0002), ("uneven", 16, 0), ("uneven", 16, 0.0002), ("even", 4, 0):
        count, rounds = on_each * MACHINES, 300 if kind == "even" else 600 // on_each
        lengths = [random.randrange(23_504, 70_512, 8) if kind == "uneven" else 47_008 for _ in range(count * rounds)]
        offsets = [0, *itertools.accumulate(lengths)]
        save(dirs[0] / kind, b"")

        def work(r: int, kind: str = kind, lengths: list[int] = lengths, offsets: list[int] = offsets, count: int = count, pause: float = pause) -> None:
            with open(dirs[r % MACHINES] / kind, "r+b", buffering=0) as f:
                for i in range(r, len(lengths), count):
                    os.pwrite(f.fileno(), i.to_bytes(8) * (lengths[i] // 8), offsets[i])
                    until = now() + pause
                    while now() < until:
                        pass

        with timed(f"{count} ranks write {kind} records, computing {pause * 1000} ms", lambda took, size=offsets[-1]: f"{size / took / 1e6:.0f} MB/s"):
            ranks(count, work)
        with open(dirs[0] / kind, "rb") as f:
            assert all(f.read(length) == i.to_bytes(8) * (length // 8) for i, length in enumerate(lengths))
        (dirs[0] / kind).unlink()


def hdf5(dirs: list[Path]) -> None:
    with tempfile.TemporaryDirectory() as built:
        sh(f"h5pcc -O2 -o blocks {Path(__file__).resolve().parent}/testdata/blocks.c", Path(built))
        mpi = "mpirun --oversubscribe --bind-to none -n 8 --mca mpi_yield_when_idle 1 --mca btl self,vader --mca oob_tcp_if_include lo"
        with timed("independent blocks of HDF5, 134 MB", seconds):
            sh(f"HOME=. {mpi} {built}/blocks 256 cube.h5 {' '.join(map(str, dirs))}", Path(built))


def behind(dirs: list[Path]) -> None:
    """Another mount reads each file once it is closed."""
    for way in "strict", "behind":
        (dirs[0] / way).mkdir()
        sh(f"test {way} = strict || $TWINFS write-behind on {way} > /dev/null", dirs[0])
        time.sleep(2)
        waits: list[float] = []
        with timed(f"saves, {way}", lambda _, waits=waits: f"median {statistics.median(waits) * 1000:.1f} ms"), ThreadPoolExecutor(16) as pool:
            reads = []
            for i in range(150):
                began = now()
                save(dirs[0] / f"{way}/{i}")
                waits.append(now() - began)
                reads.append(pool.submit((dirs[1] / f"{way}/{i}").read_bytes))
            assert all(len(read.result()) == 4096 for read in reads)


CASES = {case.__name__: case for case in (copies, trees, log, publish, crowd, deletes, rendezvous, flock, sqlite, records, hdf5, behind)}


def run_as_user(case: str, homes: list[Path]) -> None:
    os.setgroups([])
    os.setgid(USER)
    os.setuid(USER)
    name = Path(tempfile.mkdtemp(dir=homes[0])).name
    dirs = [home / name for home in homes]
    if case.startswith("sh:"):
        with timed(case[3:43], seconds):
            sh(case[3:], dirs[0])
    else:
        CASES[case](dirs)


def main() -> None:
    if len(sys.argv) < 3 or not all(case in CASES or case.startswith("sh:") for case in sys.argv[2:]):
        sys.exit(__doc__)
    os.environ["TWINFS"] = twinfs = os.path.abspath(sys.argv[1])
    with Grid(twinfs, "--stores", "2", "--centres", "1") as grid:
        grid.run("centre", "add", "harwell")
        grid.run("user", "add", "ada", "--uid", USER, "--home", "/ada")
        grid.run("centre", "map", "harwell", "ada", USER)
        grid.run("centre", "map", "harwell", "ada", USER, "--group")
        grid.run("credential", "issue", "centre/harwell")
        flags = "--site", "northgate", "--lab-place", "centre", "--credential", "harwell"
        homes = [grid.add_mount(f"node{i}", *flags) / "ada" for i in range(MACHINES)]
        servers.extend(re.findall(r"^\S+-meta\d.* (http://\S+)", grid.lab("ps"), re.MULTILINE))
        time.sleep(2)
        for case in sys.argv[2:]:
            process = multiprocessing.Process(target=run_as_user, args=(case, homes))
            process.start()
            process.join()
            if process.exitcode:
                sys.exit(f"{case} failed")


if __name__ == "__main__":
    main()
