"""`twinfs mv LINK/ FILE` succeeds, and replaces the file by the link that led to it.

In the control the link is written with no slash, and the command is refused."""
from harness import Grid, error_of, expect, main


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        (grid.north / "run7").write_text("42")
        (grid.north / "latest").symlink_to("run7")
        done = grid.attempt("mv", "/latest/" if trigger else "/latest", "/run7")
        error = error_of((grid.south / "run7").read_text)
        expect(not error, f"the command exited {done.returncode}, and the file now gives {error}")


main(story)
