"""While a site's metadata disks are full, `cp` over a file empties it and then gets ENOSPC, though the grid knew that it takes no save.
Not even one byte can be put back. The control has room."""
import subprocess

from harness import Grid, expect, main, wait_for
from q_support import await_health

OLD, NEW = "the last good results\n" * 1000, "shorter\n"


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        await_health(grid)
        (grid.north / "results").write_text(OLD)
        (grid.tmp / "new").write_text(NEW)
        if trigger:
            grid.lab("disk", "fill", "southmere-meta1", "southmere-meta2")
            wait_for("full disks", 30, lambda: "ENOSPC" in grid.status()["summary"])
        copy = subprocess.run(["cp", grid.tmp / "new", grid.north / "results"], capture_output=True, check=False)
        left = grid.run("cat", "/results")
        expect(left in (OLD, NEW), f"cp exits {copy.returncode}, and the file has {len(left)} of its {len(OLD)} bytes")


main(story)
