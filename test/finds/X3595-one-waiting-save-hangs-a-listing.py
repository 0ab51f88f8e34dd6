"""While a save waits for a store that is down, `ls -l` of its directory hangs on that mount, for up to ten minutes.
In the control the file is saved before the store stops."""
import contextlib
import subprocess
import time

from harness import Grid, expect, main
from y2_support import holders, lose
from y_support import Job

PATIENCE = 50
LINE = b"before the outage\n"


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        path, job = grid.north / "log", Job(grid)
        job.run(f"fd = os.open('{path}', os.O_WRONLY | os.O_CREAT); os.write(fd, {LINE!r} * 9000); os.fsync(fd)")
        stores = holders(grid, "northgate", LINE)
        lose(grid, "southmere")
        job.run("os.write(fd, b'x' * 100_000)")
        if not trigger:
            job.run("os.fsync(fd)")
        grid.lab("stop", *stores)
        time.sleep(4)
        job.run("import threading; threading.Thread(target=os.close, args=(fd,)).start()")
        time.sleep(2)

        listing = grid.spawn("ls", "-l", grid.north)
        with contextlib.suppress(subprocess.TimeoutExpired):
            listing.wait(PATIENCE)
        ended = listing.poll() is not None
        grid.lab("start", *stores)
        expect(ended, f"`ls -l` had not ended after {PATIENCE} s")


main(story)
