#!/usr/bin/env python3
"""Times what an ordinary user waits for, on twinfs or on any other file system, and checks every answer. It needs root.

usage: network default|tuned compare.py TWINFS-TEST twinfs TWINFS [CASE...]
       compare.py TWINFS-TEST mounts FOLDER [CASE...]

The first starts a grid in $TMPDIR, on the places of test/measure/network. TWINFS may be of any release.
For the second, FOLDER has the mounts northgate (beside the active server), southmere, and centre1 to centre6, and
their folder ada is uid 65000's. Timed saves then call fsync, since few systems promise anything at close.
That user must be able to run TWINFS-TEST, and to write in $TMPDIR.

The cases are one_writer, rested, tools, stream, small_reads, software and flat_out.
"""

import json
import multiprocessing
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, nullcontext
from pathlib import Path

USER = 65000
NEAR, FAR = "northgate", "southmere"
CENTRES = [f"centre{n}" for n in range(1, 7)]
SIZES = {"small": "--census --size=64KiB", "256 KiB": "--size=256KiB", "2 MiB": "--size=2MiB"}
PYTHON = "/usr/bin/python3"
IMPORTS = "import asyncio, email.mime.multipart, http.server, json, logging.handlers, unittest.mock, xml.dom.minidom; print(json.__file__)"

Figures = Iterator[tuple[str, float]]


def run(*command: str | Path) -> str:
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    if done.returncode:
        sys.exit(f"{command[0]} failed: {done.stderr or done.stdout}")
    return done.stdout


def seconds(work: Callable[..., object], *args: str | Path) -> float:
    began = time.monotonic()
    work(*args)
    return time.monotonic() - began


class Cases:
    """Each case works in the user's folder, as each mount shows it."""

    def __init__(self, tester: str, mounts: Path, local: Path, *, fsync: bool) -> None:
        self.tester, self.local, self.fsync = tester, local, fsync
        self.at = {name: mounts / name / "ada" for name in (NEAR, FAR, *CENTRES)}

    def bench(self, workload: str, on: list[str], back: list[str], flags: str) -> dict:
        where = [f"--{flag}=" + ",".join(str(self.at[name]) for name in names) for flag, names in (("on", on), ("from", back))]
        sync = [] if workload == "tools" else [f"--fsync={self.fsync}"]
        return json.loads(run(self.tester, "bench", workload, "--json", *where, *sync, *flags.split()))

    def warm_up(self) -> None:
        """No case is charged for opening connections."""
        self.bench("save", list(self.at), list(self.at), "--workers=64 --dirs=8 --own --files=256 --size=256KiB")

    def one_writer(self) -> Figures:
        for size, flags in SIZES.items():
            for place, back in (NEAR, FAR), (FAR, NEAR), ("centre1", FAR):
                result = self.bench("save", [place], [back], f"--workers=1 --dirs=1 --files=31 --limit=1500ms {flags}")
                yield f"{size} at {place}, p50 ms", result["ms"]["save"]["p50"]

    def rested(self) -> Figures:
        for size in "small", "256 KiB":
            result = self.bench("save", ["centre1"], [FAR], f"--workers=1 --dirs=1 --files=11 --rate=2 {SIZES[size]}")
            yield f"{size} twice a second, p50 ms", result["ms"]["save"]["p50"]

    def tools(self) -> Figures:
        for took in self.bench("tools", ["centre1"], [NEAR], "cp tar rsync rm --files=60 --dirs=3"):
            yield f"{took['tool']}, ms a file", took["seconds"] * 1000 / took["files"]

    def flat_out(self) -> Figures:
        for kind, flag in ("own", "--own"), ("shared", ""):
            flags = f"--workers=1024 --dirs=64 --files=600000 --limit=5s {SIZES['small']} {flag}"
            result = self.bench("save", CENTRES[:4], CENTRES[4:], flags)
            yield f"{kind} directories, saved a second", result["phases"][0]["per_s"]
            yield f"{kind} directories, p99 ms", result["ms"]["save"]["p99"]

    def small_reads(self) -> Figures:
        for phase in self.bench("reread", [NEAR], ["centre2"], f"--workers=1 --dirs=8 --files=400 {SIZES['small']}")["phases"]:
            yield f"small files read a second, {phase['name']}", phase["per_s"]

    def stream(self) -> Figures:
        """The file that is read was written elsewhere, so no cache at the centre has it."""
        source, size = self.local / "large", 512 << 20
        with source.open("wb") as file:
            file.writelines(os.urandom(1 << 20) for _ in range(size >> 20))
            os.fsync(file.fileno())

        def dd(source: Path, target: str | Path, *words: str) -> float:
            return seconds(run, "dd", f"if={source}", f"of={target}", *words)

        here = self.at["centre3"]
        yield "stream written, MB/s", size / 1e6 / dd(source, here / "written", "bs=1M", "conv=fsync")
        run("cmp", source, self.at[NEAR] / "written")
        dd(source, self.at[NEAR] / "read", "bs=1M", "conv=fsync")
        yield "stream read, MB/s", size / 1e6 / dd(here / "read", os.devnull, "bs=1M")
        for where, path in ("local", source), ("again", here / "read"):
            yield f"64 MiB by 4 KiB, {where}, ms", 1000 * dd(path, os.devnull, "bs=4k", "count=16384")
        run("cmp", source, here / "read")
        took = self.bench("save", ["centre3"], ["centre4"], "--workers=1 --dirs=1 --files=11 --size=27MiB")["ms"]
        yield "27 MiB, saved, p50 ms", took["save"]["p50"]
        yield "27 MiB, read, p50 ms", took["read"]["p50"]

    def software(self) -> Figures:
        """Python starts with its library on the file system, and ls -lR lists that."""
        library, home = Path(run(PYTHON, "-c", "import os; print(os.path.dirname(os.__file__))").strip()), self.local / "python"
        shutil.copytree(library, home / "lib" / library.name, ignore=shutil.ignore_patterns("__pycache__", "test", "config-*"))
        run(PYTHON, "-m", "compileall", "-qj8", "--invalidation-mode=unchecked-hash", home)
        files = [path.relative_to(home) for path in home.rglob("*") if path.is_file()]
        near, here = self.at[NEAR] / "python", self.at["centre4"] / "python"
        for folder in sorted({name.parent for name in files}):
            (near / folder).mkdir(parents=True, exist_ok=True)

        def save(name: Path) -> None:
            with (near / name).open("wb") as file:
                file.write((home / name).read_bytes())
                file.flush()
                os.fsync(file.fileno())

        def start(top: Path) -> None:
            if not run("env", f"PYTHONHOME={top}", PYTHON, "-BS", "-c", IMPORTS).startswith(str(top)):
                sys.exit("Python used another library")

        def list_all(top: Path) -> None:
            if sum(line.startswith("-") for line in run("ls", "-lR", top).splitlines()) != len(files):
                sys.exit(f"{top} does not list {len(files)} files")

        with ThreadPoolExecutor(64) as threads:
            list(threads.map(save, files))
            time.sleep(3)  # twinfs caches nothing that has just changed
            for job, work in ("Python starts", start), ("ls -lR", list_all):
                work(home)
                for when, top in ("local", home), ("first", here), ("again", here):
                    yield f"{job}, {when}, ms", 1000 * seconds(work, top)
            if not all(threads.map(lambda name: (here / name).read_bytes() == (home / name).read_bytes(), files)):
                sys.exit(f"{here} has a wrong file")


def await_that(what: str, happened: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 60
    while not happened():
        if time.monotonic() > deadline:
            sys.exit(f"waited a minute for {what}")
        time.sleep(0.1)


@contextmanager
def grid(twinfs: str) -> Iterator[Path]:
    """Yields the folder of a new grid's mounts, which all have a centre's credential."""
    with ExitStack() as stack:
        top = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        top.chmod(0o755)
        os.environ["TWINFS_CONFIG"] = str(top / "cluster.toml")
        log = stack.enter_context((top / "log").open("w"))

        def at(place: str, *args: str | Path) -> list[str | Path]:
            return ["nsenter", f"--net={os.environ[place.upper()]}", twinfs, *args]

        def start(place: str, *args: str | Path) -> None:
            stack.callback(stack.enter_context(subprocess.Popen(at(place, *args), stdout=log, stderr=log)).terminate)

        def mount(place: str, name: str, site: str, credential: str) -> Path:
            point = top / "mnt" / name
            point.mkdir(parents=True)
            start(place, "mount", point, "--site", site, "--credential", credential)
            await_that(name, point.is_mount)
            return point

        nodes = {"meta": 2, "store": 3}
        layout = [f"--{role}={site}=" + ",".join([f"10.201.{i}.1"] * count) for i, site in enumerate((NEAR, FAR), 1) for role, count in nodes.items()]
        run(twinfs, "init", "--dir", top, "--witness=10.201.3.1", *layout)
        start("witness", "witness")
        for site in NEAR, FAR:
            for role, count in nodes.items():
                for n in range(1, count + 1):
                    start(site, role, f"{site}-{role}{n}")
        await_that("both sites", lambda: b'"two-site"' in subprocess.run(at(NEAR, "status", "--json"), capture_output=True, check=False).stdout)
        steps = [f"user add ada --uid {USER}", "centre add harwell", f"centre map harwell ada {USER}", f"centre map harwell ada {USER} --group"]
        for step in [*steps, "credential issue centre/harwell"]:
            run(*at(NEAR, *step.split()))
        home = mount(NEAR, "admin", NEAR, "admin") / "ada"
        home.mkdir()
        os.chown(home, USER, -1)
        for site in NEAR, FAR:
            mount(site, site, site, "harwell")
        for i, name in enumerate(CENTRES):
            mount("centre", name, (NEAR, FAR)[i % 2], "harwell")
        yield top / "mnt"


def measure(tester: str, mounts: Path, names: list[str], *, fsync: bool) -> None:
    os.setgroups([])
    os.setgid(USER)
    os.setuid(USER)
    os.chdir("/")
    os.environ.pop("TWINFS_CONFIG", None)
    with tempfile.TemporaryDirectory() as local:
        cases = Cases(tester, mounts, Path(local), fsync=fsync)
        cases.warm_up()
        for name in names or ["one_writer", "rested", "tools", "stream", "small_reads", "software", "flat_out"]:
            began = time.monotonic()
            for figure, value in getattr(cases, name)():
                print(f"{figure}: {value:.1f}", flush=True)
            print(f"{name} took {time.monotonic() - began:.0f} s", file=sys.stderr, flush=True)


def main() -> None:
    if len(sys.argv) < 4 or sys.argv[2] not in ("twinfs", "mounts"):
        sys.exit(__doc__)
    tester, kind, target = (os.path.abspath(sys.argv[1]), sys.argv[2], os.path.abspath(sys.argv[3]))
    with grid(target) if kind == "twinfs" else nullcontext(Path(target)) as mounts:
        user = multiprocessing.get_context("fork").Process(target=measure, args=(tester, mounts, sys.argv[4:]), kwargs={"fsync": kind == "mounts"})
        user.start()
        user.join()
    sys.exit(user.exitcode)


if __name__ == "__main__":
    main()
