"""`snapshot create` of a project that is wholly at both sites fails, because a hard-linked file of another project is not.
That file was saved in an outage, and the site has returned with full stores. The control gives the file no second link."""
import os

from harness import Grid, expect, main
from q2_support import put, stores
from y2_support import append, bring_back, lose


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        for project in ("/mine", "/theirs"):
            grid.run("mkdir", project)
            grid.run("quota", "set", "project", project, "--bytes", "1TiB")
        put(grid, "/mine/result", "r" * 600_000)
        lose(grid, "southmere")
        append(grid, grid.north / "theirs/big", 32 << 20)
        if trigger:
            os.link(grid.north / "theirs/big", grid.north / "theirs/link")
        grid.lab("disk", "fill", *stores("southmere"))
        bring_back(grid, "southmere", mbit=12)
        taken = grid.attempt("snapshot", "create", "/mine", "paper")
        expect(taken.returncode == 0, f"all of /mine is at both sites, but: {taken.stderr.strip()}")


main(story)
