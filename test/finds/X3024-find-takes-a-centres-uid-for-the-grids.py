"""On a centre's mount, `twinfs find ! -user $(id -u)` lists the user's own files, so a clean-up deletes them.

In the control the test names the user."""
from a_support import Centre
from harness import Grid, expect, main


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        centre = Centre(grid)
        centre.ada.run("echo mine >thesis")
        centre.bob.run("echo his >litter")
        assert centre.ada.run("find . -type f ! -user $(id -u)") == "./litter\n"
        centre.ada.attempt(f"twinfs find . -type f ! -user {'$(id -u)' if trigger else 'ada'} -print0 | xargs -0 twinfs rm")
        expect("thesis" in centre.ada.run("ls"), "ada's own file was listed as another's, and has been deleted")


main(story)
