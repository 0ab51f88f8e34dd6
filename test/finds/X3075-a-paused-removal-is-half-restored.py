"""If `rm -r` of a tree that a job has just written waits for a failover, `trash restore` brings back part of it, and exits 0.

In the control no server fails."""
import os

from harness import Grid, expect, main


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        tree = grid.north / "p" / "run"
        tree.mkdir(parents=True)
        grid.run("trash", "on", "/p")
        primary = grid.status()["primary"]
        for i in range(20):
            (tree / f"data{i}").write_text("results")
            os.utime(tree / f"data{i}", (1e9, 1e9))
        (tree / "log").write_text("still running")
        for i, file in enumerate(sorted(tree.iterdir())):
            if i == 3 and trigger:
                grid.lab("pause", primary)
            file.unlink()
        tree.rmdir()
        if trigger:
            grid.lab("resume", primary)
        done = grid.attempt("trash", "restore", "/p/run", "--since", "1h")
        back = len(grid.run("ls", "/p/run").split())
        expect(back == 21 or done.returncode, f"the restore exited 0 with {back} of 21 files")


main(story)
