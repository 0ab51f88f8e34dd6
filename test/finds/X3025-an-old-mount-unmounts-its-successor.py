"""Stopping a mount that was unmounted lazily unmounts the new one in its place, so jobs save to the local disk.

In the control the old mount is left to end by itself."""
import os
import subprocess

from harness import Grid, expect, main, wait_for


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        path = grid.add_mount("node", "--site", "northgate")
        old = grid.children[-1]
        shell = grid.spawn("sleep", "60", cwd=path)
        grid.run("unmount", "--lazy", path)
        grid.spawn(twinfs, "mount", path, "--site", "northgate", stderr=subprocess.DEVNULL)
        wait_for("new mount", 30, lambda: os.path.ismount(path))
        grid.end(old if trigger else shell)
        old.wait(30)
        (path / "results").mkdir()
        (path / "results/answer").write_text("42")
        expect((grid.south / "results/answer").exists(), "the new mount has gone, and a file that was closed there is on the local disk alone")


main(story)
