"""`twinfs sync` from a good copy calls a lost file "already there" and exits 0, and with --checksum it fails without mending it.
The file was replaced after a backup, which is then restored. In the control it is left alone."""
import os

from harness import Grid, expect, main, wait_for
from q2_support import lose_metadata_and_restore, put, said
from q_support import await_health


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs, "--set", "grace=1s") as grid:
        await_health(grid)
        source, text = grid.tmp / "source", os.urandom(300_000).hex()
        source.mkdir()
        (source / "results").write_text(text)
        grid.run("sync", source, "twinfs:/p")
        grid.run("backup", grid.tmp / "backup")
        if trigger:
            put(grid, "/p/results", "newer")
            wait_for("deletion", 60, lambda: not any(path.is_file() for path in grid.dir.glob("nodes/*/blobs/*/*")))
        lose_metadata_and_restore(grid, grid.tmp / "backup")
        wait_for("survey", 60, lambda: "still being counted" not in str(grid.status()["at_risk"]))
        plain = grid.attempt("sync", source, "twinfs:/p")
        misled = plain.returncode == 0 and grid.attempt("cat", "/p/results").stdout != text
        thorough = grid.attempt("sync", "--checksum", source, "twinfs:/p")
        expect(not misled and grid.attempt("cat", "/p/results").stdout == text,
               f"the file cannot be read after sync exits {plain.returncode} ({said(plain)}); with --checksum it exits {thorough.returncode}")


main(story)
