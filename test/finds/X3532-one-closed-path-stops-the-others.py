"""On a mount, one path in a closed directory makes `twinfs sum` print nothing, and `twinfs rm` remove nothing.

sha256sum and rm go on to the other paths. In the control the bad path is only missing.
"""
from a_support import Centre
from harness import Grid, expect, main


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        centre = Centre(grid)
        centre.bob.run(f"mkdir -m {700 if trigger else 755} his")
        centre.ada.run("echo a > a; echo z > z")
        wanted, got = (centre.ada.attempt(f"{command} a his/m z").stdout for command in ("sha256sum", "twinfs sum"))
        centre.ada.attempt("twinfs rm a his/m z")
        left = centre.ada.run("ls").split()
        expect(got == wanted and left == ["his"], f"sum printed {len(got.splitlines())} of 2 lines, and rm left {left}")


main(story)
