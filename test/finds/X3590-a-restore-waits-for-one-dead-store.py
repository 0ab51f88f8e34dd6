"""In an outage with one store down, `snapshot restore` hangs at the first deleted file that was on that store, and leaves the readable ones.
It should give that file up within a minute, and go on. In the control no store is down."""
import contextlib
import subprocess
import time

from harness import Grid, expect, main
from y2_support import append, holders, lose
from y_support import shell

PATIENCE = 150


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        top = grid.north / "project"
        grid.run("mkdir", "/project")
        grid.run("trash", "on", "/project", "--keep", "7d")
        files = {top / f"f{n:02}": append(grid, top / f"f{n:02}", 80_000) for n in range(30)}
        grid.run("snapshot", "create", "/project", "paper")
        stores = holders(grid, "northgate", files[top / "f00"])
        readable = [path for path, data in files.items() if holders(grid, "northgate", data) != stores]
        assert shell(f"rm {top}/f00 && for f in {' '.join(map(str, readable))}; do echo mistake >$f; done").returncode == 0

        lose(grid, "southmere")
        if trigger:
            grid.lab("kill", *stores)
            time.sleep(6)

        restore = grid.spawn(twinfs, "snapshot", "restore", "/project", "--from", "paper")
        with contextlib.suppress(subprocess.TimeoutExpired):
            restore.wait(PATIENCE)
        left = [path for path in readable if path.stat().st_size != len(files[path])]
        state = f"had not ended after {PATIENCE} s" if restore.poll() is None else "ended"
        expect(not left and state == "ended", f"the restore {state}, and had left {len(left)} of the {len(readable)} files whose stores are up")


main(story)
