"""With no trash, `trash restore` of a deleted file succeeds with what an upload had replaced, if an editor has saved the file since.

The editor renames the file aside, as Vim and Emacs do. In the control it writes in place."""
from harness import Grid, expect, main
from w_support import Dav


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        dav, paper = Dav(grid), grid.north / "paper"
        dav.must("PUT", "/paper", b"first")
        dav.must("PUT", "/paper", b"second")
        if trigger:
            paper.rename(grid.north / "paper~")
        paper.write_text("third")
        paper.unlink()
        done = grid.attempt("trash", "restore", "/paper")
        if done.returncode == 0:
            expect(paper.read_text() == "third", f"the third draft was deleted; the restore said {done.stdout.strip()!r}, and gave the {paper.read_text()}")


main(story)
