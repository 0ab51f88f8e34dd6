"""Once files have filled the metadata disks, deleting them all frees nothing, and an empty grid goes on giving ENOSPC.
The control stops short of filling the disks."""
import subprocess
import time

from full_support import fill_metadata, give_metadata_small_disks, make_files
from harness import Grid, error_of, expect, main

PATIENCE_S = 60


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs, "--rtt", "1ms", "--set", "grace=1s") as grid:
        give_metadata_small_disks(grid, 256)
        if trigger:
            fill_metadata(grid, grid.north / "files")
        else:
            make_files(grid.north / "files", 2000)
        subprocess.run(["rm", "-r", grid.north / "files"], check=True)
        deadline = time.monotonic() + PATIENCE_S
        while (error := error_of(lambda: (grid.north / "new").write_text("new"))) and time.monotonic() < deadline:
            time.sleep(1)
        expect(error is None, f"{PATIENCE_S} s after every file was deleted, a new one gives {error}: {grid.status()['why']}")


main(story)
