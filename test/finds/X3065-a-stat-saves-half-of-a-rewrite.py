"""Another program's `stat` saves half of a file's rewriting, so a crash of the mount leaves the file torn.
The writer changes four bytes in place, and has not asked for any save. The control has no stat."""
from harness import Grid, expect, main
from z_support import Program, read, shell

WRITER = """
import os, sys
os.write(os.open(sys.argv[1], os.O_RDWR), b"NN")
print("half way")
input()
"""


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        shell('printf oooo >"$1"', grid.south / "state")
        Program(grid, WRITER, grid.south / "state").reaches("half way")
        if trigger:
            shell('stat "$1"', grid.south / "state")
        grid.lab("kill", "southmere-mount")
        left = read(grid.north / "state")
        expect(left == b"oooo", f"the last save was b'oooo', and the crash left {left}")


main(story)
