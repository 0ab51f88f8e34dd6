"""In an outage with one store down, `snapshot restore` stops at the first deleted file that was on that store, and leaves the readable ones.
Each further run takes a minute, and gets only as far as the next such file. In the control no store is down."""
from harness import Grid, expect, main, wait_for
from y2_support import append, holders, lose
from y_support import shell


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        top = grid.north / "project"
        grid.run("mkdir", "/project")
        grid.run("trash", "on", "/project", "--keep", "7d")
        files = {top / f"f{n:02}": append(grid, top / f"f{n:02}", 80_000) for n in range(30)}
        grid.run("snapshot", "create", "/project", "paper")
        assert shell(f"cd {top} && rm f?[0-4] && for f in f*; do echo mistake >$f; done").returncode == 0

        stores = holders(grid, "northgate", files[top / "f00"])
        readable = [path for path, data in files.items() if holders(grid, "northgate", data) != stores]
        lose(grid, "southmere")
        if trigger:
            grid.lab("kill", *stores)
            wait_for("news of the store", 30, lambda: grid.status().get("unreachable_files"))

        grid.attempt("snapshot", "restore", "/project", "--from", "paper", timeout=900)
        left = [path for path in readable if not path.exists() or path.stat().st_size != len(files[path])]
        expect(not left, f"the restore left {len(left)} of the {len(readable)} files whose stores are up")


main(story)
