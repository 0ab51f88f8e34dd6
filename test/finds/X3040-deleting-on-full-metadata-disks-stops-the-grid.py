"""With full metadata disks, deleting files that a snapshot has stops all four servers, and nothing can be read or deleted any more.
Only the grid itself writes to those disks. The control takes no snapshot."""
import subprocess
import time

from full_support import fill_metadata, give_metadata_small_disks, make_files
from harness import Grid, expect, main
from q2_support import put, said


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs, "--rtt", "1ms") as grid:
        give_metadata_small_disks(grid, 256)
        put(grid, "/results", "results")
        grid.run("mkdir", "/p")
        grid.run("quota", "set", "project", "/p", "--scratch")
        make_files(grid.north / "p/old", 3200)
        time.sleep(6)
        if trigger:
            grid.run("snapshot", "create", "/p", "daily")
        fill_metadata(grid, grid.north / "other")
        removals = [grid.spawn("rm", "-rf", folder, stderr=subprocess.DEVNULL) for folder in (grid.north / "p/old").iterdir()]
        while any(removal.poll() is None for removal in removals) and grid.status()["mode"] != "read-only":
            time.sleep(1)
        time.sleep(15)
        read, status = grid.attempt("cat", "/results"), grid.status()
        expect(read.stdout == "results" and status["mode"] == "two-site", f"the grid is {status['mode']}: {status['summary']} A read gives: {said(read)}")


main(story)
