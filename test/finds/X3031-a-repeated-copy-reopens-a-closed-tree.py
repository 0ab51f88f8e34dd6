"""After a `twinfs cp -r` that left out one pipe, every later one reopens what the user has closed in the copy.

In the control the source has no pipe."""
import os

from a_support import Centre
from harness import Grid, expect, main


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        centre, home = Centre(grid), grid.tmp / "home"
        home.mkdir(0o700)
        os.chown(home, 7001, 7001)
        centre.ada.run(f"cd {home}; mkdir results; echo draft >results/table; {'mkfifo' if trigger else 'touch'} results/progress")
        centre.ada.attempt(f"twinfs cp -r {home}/results .")
        centre.ada.run(f"chmod -R go= results; echo secret >{home}/results/table")
        centre.ada.attempt(f"twinfs cp -r {home}/results .")
        assert centre.ada.run("cat results/table") == "secret\n"
        expect(not centre.eve.attempt("cat results/table").stdout, "the directory and the file are open again, and an outsider reads the new contents")


main(story)
