"""Both processes of an fcntl deadlock get EDEADLK, where a local disk fails one and lets the other finish.
The control runs them on a local disk."""
from harness import Grid, expect, main
from z_support import Program

LOCKER = """
import fcntl, os, sys
fd, first = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT), int(sys.argv[2])
fcntl.lockf(fd, fcntl.LOCK_EX, 1, first)
print("has one")
input()
try:
    fcntl.lockf(fd, fcntl.LOCK_EX, 1, 1 - first)
    print("has both")
except OSError as e:
    print(e)
"""


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        for name in "abcde":
            pair = [Program(grid, LOCKER, (grid.north if trigger else grid.tmp) / name, first) for first in (0, 1)]
            for locker in pair:
                locker.reaches("has one")
            for locker in pair:
                locker.go()
            said = [locker.says(10) for locker in pair]
            expect("has both" in said, f"neither process got its locks: {said}")


main(story)
