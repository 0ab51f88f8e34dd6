"""After a mount is restarted, a program that had given up its lock gets EIO for every change, and so do its children.
It keeps its lock file open between uses, as a daemon does. The control closes that file."""
from harness import Grid, expect, main
from z_support import Program

DAEMON = """
import fcntl, os, subprocess, sys
fd = os.open(sys.argv[1] + "/lock", os.O_RDWR | os.O_CREAT)
fcntl.flock(fd, fcntl.LOCK_EX)
fcntl.flock(fd, fcntl.LOCK_UN)
if sys.argv[2] == "close":
    os.close(fd)
print("unlocked")
input()
print(subprocess.run(["mkdir", sys.argv[1] + "/out"], capture_output=True, text=True).stderr.strip() or "made")
"""


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        daemon = Program(grid, DAEMON, grid.north, "keep" if trigger else "close")
        daemon.reaches("unlocked")
        grid.lab("stop", "northgate-mount")
        grid.lab("start", "northgate-mount")
        daemon.go()
        said = daemon.says()
        expect(said == "made", f"the program had no lock when the mount stopped, but its child is refused: {said}")


main(story)
