"""`snapshot create` succeeds with a file at one site, if that is moved to another project while the command waits for copies.
A site has just returned, and the other is then lost. The control leaves the file where it is."""
import os
import subprocess
import time

from harness import Grid, expect, main, wait_for
from y2_support import append, bring_back, fault_in, lose


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        for project in ("/project", "/archive"):
            grid.run("mkdir", project)
            grid.run("quota", "set", "project", project, "--bytes", "1TiB")
        lose(grid, "southmere")
        for number in range(300):  # more than a page of the queue
            (grid.north / f"project/{number}").write_bytes(os.urandom(128 << 10))
        data = append(grid, grid.north / "project/result", 96 << 20)
        bring_back(grid, "southmere", mbit=50)
        time.sleep(1)
        command = grid.spawn(twinfs, "snapshot", "create", "/project", "paper", stderr=subprocess.PIPE)
        wait_for("snapshot", 30, lambda: "paper" in grid.run("snapshot", "list", "/project"))
        if trigger:
            grid.run("mv", "/project/result", "/archive")
        if command.communicate(timeout=150)[1] or command.returncode:
            assert trigger, "no snapshot was taken"
            return  # it refused, or gave a warning
        lose(grid, "northgate", "wipe")
        fault = fault_in(grid.south / "project/.twinfs-snapshots/paper/result", data)
        expect(not fault, f"the snapshot was confirmed on a two-site grid. Without Northgate, its file gives: {fault}")


main(story)
