"""What the finds about real file systems that fill share."""
import concurrent.futures
import os
import pathlib
import shutil
import subprocess
import time

from harness import Grid, error_of
from q_support import METAS, await_health

WRITERS = 8


def mount_small_disk(folder: pathlib.Path, mib: int) -> None:
    folder.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={mib}m", "tmpfs", folder], check=True)


def give_metadata_small_disks(grid: Grid, mib: int) -> None:
    grid.down()
    for name in METAS:
        data = grid.dir / "nodes" / name
        old = data.rename(grid.tmp / name)
        mount_small_disk(data, mib)
        shutil.copytree(old, data, dirs_exist_ok=True, ignore=shutil.ignore_patterns("ballast"))
        shutil.rmtree(old)
    grid.up()
    await_health(grid)


def make_files(top: pathlib.Path, count: int) -> None:
    """Makes empty files with 30 kB of attributes each, which fill a disk sooner than names do. It stops at ENOSPC."""
    def write(folder: pathlib.Path) -> None:
        folder.mkdir(parents=True)
        for n in range(count // WRITERS):
            (folder / str(n)).touch()
            os.setxattr(folder / str(n), "user.header", os.urandom(30_000))

    with concurrent.futures.ThreadPoolExecutor(WRITERS) as pool:
        errors = set(pool.map(lambda n: error_of(lambda: write(top / str(n))), range(WRITERS)))
    assert errors <= {None, "ENOSPC"}, errors


def fill_metadata(grid: Grid, top: pathlib.Path) -> None:
    """The first refusal has the journal trimmed, which makes room for more."""
    for attempt in range(10):
        make_files(top / str(attempt), 1_000_000)
        time.sleep(6)
        if "Files can be read and deleted" in grid.status()["summary"]:
            return
    raise AssertionError(f"the disks did not fill: {grid.status()['summary']}")
