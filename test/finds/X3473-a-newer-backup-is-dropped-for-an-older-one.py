#!/usr/bin/python3
"""After an old backup was restored by mistake, restoring the newer one succeeds and has no effect. `node release` then deletes its files.

The operator does as the command says, and moves that server's database aside. The command answers that the backup will be used
"unless another server has newer". The others have only the older one. Release 0.3.0 uses the newer. The control empties all four disks.
"""
import time

from harness import Grid, expect, main
from q2_support import VOTERS, await_mode, lose_metadata_and_restore, put
from q_support import METAS, await_health


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs, "--set", "grace=1s") as grid:
        monday, friday = grid.tmp / "monday", grid.tmp / "friday"
        grid.run("backup", monday)
        put(grid, "/results", "x" * (1 << 20))
        grid.run("backup", friday)
        lose_metadata_and_restore(grid, monday)
        await_health(grid)

        grid.lab("kill", *VOTERS)
        assert "aside" in grid.attempt("restore", friday, "northgate-meta1").stderr
        (grid.dir / "nodes/northgate-meta1/database").rename(grid.tmp / "aside")
        if not trigger:
            grid.lab("wipe", *METAS)
        grid.run("restore", friday, "northgate-meta1")
        grid.lab("start", *VOTERS)
        await_health(grid)
        if "results" in grid.run("ls", "twinfs:/"):
            return

        grid.run("fsck")
        for site in ("northgate", "southmere"):
            grid.run("node", "release", site)
        time.sleep(10)
        lose_metadata_and_restore(grid, friday)
        await_mode(grid, "two-site")
        fate = "lost for good" if grid.attempt("cat", "twinfs:/results").returncode else "still on the stores"
        expect(False, f"Friday's backup was dropped for Monday's, with no word from status or fsck. After the release, /results is {fate}")


main(story)
