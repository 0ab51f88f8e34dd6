"""A directory has many old files and one that was made in an outage, and is deleted. The site returns, and `trash restore` is interrupted and run again.
That succeeds on a two-site grid, so the file must survive the loss of either site. In the control the first run is left to end."""
import os
import signal
import subprocess

from harness import Grid, expect, main, wait_for
from y2_support import append, bring_back, fault_in, lose


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        old = grid.tmp / "old"
        for n in range(1500):
            (old / f"step{n % 30}").mkdir(parents=True, exist_ok=True)
            (old / f"step{n % 30}" / f"log{n}").touch()
        grid.run("mkdir", "-p", "/project/run")
        grid.run("versions", "on", "/project", "--keep", "7d")
        grid.run("cp", "-r", old, "twinfs:/project/run/old")
        lose(grid, "southmere")
        result = grid.north / "project/run/result"
        data = append(grid, result, 24 << 20)
        grid.run("rm", "-r", "/project/run")
        bring_back(grid, "southmere", mbit=8)
        if trigger:
            first = grid.spawn(twinfs, "trash", "restore", "/project/run", stderr=subprocess.PIPE, text=True)
            wait_for("restored directory", 30, lambda: os.path.exists(result.parent / "old/step7"))
            first.send_signal(signal.SIGINT)
            print("the first run said:", first.communicate()[1].strip())
        said = grid.run("trash", "restore", "/project/run").strip()
        assert grid.status()["mode"] == "two-site"
        lose(grid, "northgate", "wipe")
        fault = fault_in(grid.south / "project/run/result", data)
        expect(not fault, f"the restore said '{said}' and exited 0 on a two-site grid, and after Northgate's loss its file gives: {fault}")


main(story)
