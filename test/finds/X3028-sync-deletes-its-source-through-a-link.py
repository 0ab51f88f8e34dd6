"""`twinfs sync --delete` deletes its own source, if its destination is a link on a mount that leads to the source's parent.

In the control the link leads to another directory."""
import os

from harness import Grid, expect, main


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        scratch, other = grid.tmp / "scratch", grid.tmp / "other"
        (scratch / "run1").mkdir(parents=True)
        other.mkdir()
        for step in range(100):
            (scratch / f"run1/step{step}").write_text("42")
        (grid.north / "latest").symlink_to(scratch if trigger else other)
        done = grid.attempt("sync", "--delete", scratch / "run1", grid.north / "latest")
        left = sum(len(files) for _, _, files in os.walk(scratch))
        expect((scratch / "run1/step0").exists(), f"the command exited {done.returncode} and deleted its source; {left} of 100 files are left anywhere")


main(story)
