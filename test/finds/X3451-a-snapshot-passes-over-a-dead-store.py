"""A snapshot that is taken while a store is known to be dead succeeds with files at one site, and that site's loss then loses them.
The control calls `fsync` on the files first, which does wait for their copies."""
from harness import Grid, expect, main, wait_for
from y2_support import append, fault_in, holders, lose
from y_support import shell


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        grid.run("mkdir", "/project")
        grid.run("trash", "on", "/project", "--keep", "7d")
        data = append(grid, grid.north / "project/result", 1 << 20)
        grid.lab("wipe", *holders(grid, "southmere", data))
        wait_for("news of the missing copy", 60, lambda: grid.status().get("single_site_files"))
        if not trigger:
            assert shell(f"sync {grid.north}/project/result").returncode == 0
        if grid.attempt("snapshot", "create", "/project", "paper").returncode != 0:
            return
        assert grid.status()["mode"] == "two-site"

        lose(grid, "northgate", "wipe")
        fault = fault_in(grid.south / "project/.twinfs-snapshots/paper/result", data)
        expect(not fault, f"the snapshot was confirmed with both sites up, but after Northgate's loss its file gives: {fault}")


main(story)
