"""`versions discard` destroys a file in the trash whose name has been used again, while it says that deleted files stay.

In the control the new directory has another name."""
from harness import Grid, expect, main


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        top = grid.north / "p"
        top.mkdir()
        grid.run("versions", "on", "/p")
        (top / "results").write_text("the only copy")
        (top / "results").unlink()
        (top / ("results" if trigger else "other")).mkdir()
        said = grid.run("versions", "discard", "/p").strip()
        done = grid.attempt("trash", "restore", "/p/results", "/p/back")
        expect(done.returncode == 0, f"the deleted file is gone for good, after: {said}")


main(story)
