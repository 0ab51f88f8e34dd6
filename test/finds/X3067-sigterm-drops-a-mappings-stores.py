"""A mount that gets SIGTERM exits 0, but drops what a program has stored through a mapping of an open file.
The control writes the same bytes with pwrite."""
from harness import Grid, expect, main
from z_support import Program, read, shell

WRITER = """
import mmap, os, sys
fd = os.open(sys.argv[1], os.O_RDWR)
mapping = mmap.mmap(fd, 3)
if sys.argv[2] == "store":
    mapping[:] = b"new"
else:
    os.pwrite(fd, b"new", 0)
print("written")
input()
"""


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        shell('printf old >"$1"', grid.north / "array")
        path = grid.add_mount("node", "--site", "southmere")
        mount = grid.children[-1]
        Program(grid, WRITER, path / "array", "store" if trigger else "write").reaches("written")
        mount.terminate()
        failed, left = mount.wait(60), read(grid.north / "array")
        expect(failed or left == b"new", f"the mount exited 0, and the file still has {left}")


main(story)
