"""Just after a site is cut off, `close` of an empty file that nobody has written waits for seconds and gives EIO.
The control closes it ten seconds later, in the same cut."""
import time

from harness import Grid, expect, main
from z_support import Program

JOB = """
import os, sys
fd = os.open(sys.argv[1], os.O_RDWR)
print("open")
input()
try:
    os.close(fd)
    print("closed")
except OSError as e:
    print(e)
"""


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        (grid.south / "job.err").touch()
        job = Program(grid, JOB, grid.south / "job.err")
        job.reaches("open")
        time.sleep(3)
        (grid.south / "other").write_text("the mount is in use")
        grid.lab("cut", "southmere", "northgate")
        grid.lab("cut", "southmere", "witness")
        if not trigger:
            time.sleep(10)
        job.go()
        said = job.says()
        expect(said == "closed", f"the file is empty at both sites and was never written, but its close gives {said}")


main(story)
