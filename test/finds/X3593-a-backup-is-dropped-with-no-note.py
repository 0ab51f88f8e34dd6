"""If two servers are restored from different backups, the newer one can be dropped unnoticed, and `node release` deletes its files.
Each site's operator restores the latest backup that the site has. The control restores the older one first."""
import time

from harness import Grid, expect, main
from q2_support import VOTERS, lose_metadata_and_restore, put
from q_support import METAS, MOUNTS, await_health


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs, "--set", "grace=1s") as grid:
        monday, friday = grid.tmp / "monday", grid.tmp / "friday"
        grid.run("backup", monday)
        put(grid, "/results", "x" * (1 << 20))
        grid.run("backup", friday)
        grid.lab("stop", *MOUNTS)
        grid.lab("wipe", *METAS)
        grid.lab("stop", "witness")

        restores = [(monday, "northgate-meta1"), (friday, "southmere-meta1")]
        for backup, server in reversed(restores) if trigger else restores:
            grid.run("restore", backup, server)
        grid.lab("start", *VOTERS)
        await_health(grid)
        if "results" in grid.run("ls", "twinfs:/") or grid.status().get("unused_restores"):
            return

        grid.run("fsck")
        for site in ("northgate", "southmere"):
            grid.run("node", "release", site)
        time.sleep(10)
        lose_metadata_and_restore(grid, friday)
        fate = "lost for good" if grid.attempt("cat", "twinfs:/results").returncode else "still on the stores"
        expect(False, f"Friday's backup was dropped for Monday's, with no word from status or fsck. After the release, /results is {fate}")


main(story)
