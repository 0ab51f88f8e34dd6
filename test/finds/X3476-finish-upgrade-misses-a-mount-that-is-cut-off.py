#!/usr/bin/python3
"""`twinfs finish-upgrade` succeeds without --force while a mount of 0.3.0 is briefly cut off, and that mount loses what it has not saved.

The primary knows of the mount's session and open file. The script builds 0.3.0 from the repository's history, unless TWINFS_0_3_0 names
that program. In the control the path is not cut.
"""
import os
import pathlib
import subprocess
import sys

from harness import Grid, expect, main
from q_support import METAS, await_health

JOB = """
import os, sys
file = os.open(sys.argv[1], os.O_RDWR)
os.pwrite(file, b"new", 0)
print(flush=True)
input()
os.close(file)
"""


def last_release(grid: Grid) -> str:
    if "TWINFS_0_3_0" in os.environ:
        return os.environ["TWINFS_0_3_0"]
    repository, source = os.environ.get("TWINFS_SOURCE", pathlib.Path(__file__).resolve().parents[2]), grid.tmp / "0.3.0"
    source.mkdir()
    subprocess.run(["tar", "-xC", source], input=subprocess.check_output(["git", "-C", repository, "archive", "72f7731d"]), check=True)
    subprocess.run(["go", "build", "./cmd/twinfs"], cwd=source, check=True)
    return str(source / "twinfs")


def story(twinfs: str, trigger: bool) -> None:
    grid = Grid(twinfs, "--centres", "1")
    grid.twinfs = old = last_release(grid)
    with grid:
        grid.down()
        grid.twinfs = twinfs
        grid.up()
        grid.lab("install", old, "centre-mount")
        grid.lab("stop", "centre-mount")
        grid.lab("start", "centre-mount")
        (grid.north / "file").write_text("old contents")
        job = grid.spawn(sys.executable, "-c", JOB, grid.mount("centre") / "file", stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert job.stdout and job.stdout.readline()
        assert grid.attempt("finish-upgrade").returncode

        if trigger:
            grid.lab("cut", "centre", "northgate")
            grid.lab("cut", "centre", "southmere")
        for server in METAS:  # as an upgrade does
            grid.lab("stop", server)
            grid.lab("start", server)
            await_health(grid)
        finished = grid.attempt("finish-upgrade").returncode == 0
        grid.lab("heal")
        job.communicate(b"\n", timeout=60)
        expect(not finished, f"the upgrade was finished. The job's close {'failed' if job.returncode else 'succeeded'}, and the file has {(grid.north / 'file').read_text()!r}")


main(story)
