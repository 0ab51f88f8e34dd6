"""When a growing log has filled a site's stores, deleting every small file frees nothing there, and saves go on giving ENOSPC.
In the control the log's writer stops at its first error."""
import functools
import os
import shutil
import time

from full_support import mount_small_disk
from harness import Grid, error_of, expect, main
from q2_support import stores
from q_support import await_health

PATIENCE_S = 60


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs, "--rtt", "1ms", "--set", "grace=1s") as grid:
        disks = [grid.dir / "nodes" / name for name in stores("southmere")]
        grid.down()
        for disk in disks:
            old = disk.rename(grid.tmp / disk.name)
            mount_small_disk(disk, 64)
            shutil.copytree(old, disk, dirs_exist_ok=True, ignore=shutil.ignore_patterns("ballast"))
        grid.up()
        await_health(grid)
        (grid.north / "files").mkdir()
        for n in range(600):
            (grid.north / "files" / str(n)).write_bytes(os.urandom(200_000))
        for attempt in range(3 if trigger else 1):
            for disk in disks:
                assert error_of(functools.partial((disk / f"log{attempt}").write_bytes, bytes(64 << 20))) == "ENOSPC"
            time.sleep(3)
        shutil.rmtree(grid.north / "files")
        deadline = time.monotonic() + PATIENCE_S
        while (error := error_of(lambda: (grid.north / "new").write_bytes(os.urandom(500_000)))) and time.monotonic() < deadline:
            time.sleep(1)
        expect(error is None, f"{PATIENCE_S} s after 120 MB of the site's 200 were deleted, a save gives {error}")


main(story)
