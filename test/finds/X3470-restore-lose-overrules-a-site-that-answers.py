#!/usr/bin/python3
"""After `twinfs restore --lose SITE`, the grid goes back to the backup although that site runs, is in reach, and has every file.

recovery.md says that `--lose` "gives up whatever the site has, unless it answers". But the restored server decides as soon as it has
heard its neighbour and the witness. That race is sometimes lost with no fault at all. Here Southmere is paused for about
a second, so that it always is. The control pauses the witness instead.
"""
import time

from harness import Grid, expect, main
from q2_support import VOTERS, await_mode, put
from q_support import MOUNTS


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        backup = grid.tmp / "backup"
        grid.run("backup", backup)
        put(grid, "/newer", "saved after the backup")
        grid.lab("stop", *MOUNTS)
        grid.lab("kill", *VOTERS)
        grid.lab("wipe", "northgate-meta1", "northgate-meta2")
        grid.run("restore", backup, "northgate-meta1", "--lose", "southmere")
        grid.lab("start", *VOTERS[1:])
        time.sleep(5)

        late = ["southmere-meta1", "southmere-meta2"] if trigger else ["witness"]
        grid.lab("pause", *late)
        grid.lab("start", "northgate-meta1")
        time.sleep(0.8)
        grid.lab("resume", *late)
        await_mode(grid, "two-site")
        expect("newer" in grid.run("ls", "twinfs:/"), "/newer is gone, though Southmere had it, and answered within about a second")


main(story)
