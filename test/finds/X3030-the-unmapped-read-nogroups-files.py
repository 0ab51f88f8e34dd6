"""A centre's unmapped users read an imported file of mode 640, if its group was nogroup.

In the control its group is root's."""
import os

from a_support import Centre, User
from harness import Grid, expect, main

NOGROUP = 65534


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        stranger, original = User(Centre(grid), 9999, []), grid.tmp / "patients"
        original.write_text("secret")
        os.chown(original, 7001, NOGROUP if trigger else 0)
        original.chmod(0o640)
        assert stranger.attempt(f"cat {original}").returncode != 0
        grid.run("sync", "--centre", "harwell", original, "twinfs:/lhc/patients")
        expect(not stranger.attempt("cat patients").stdout, "a user with no account, who could not read the original, reads the copy")


main(story)
