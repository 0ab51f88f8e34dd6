"""A reboot of 12 s gives a running job's `write` EROFS, if the machine has a metadata server and its site's only store.
The job had emptied its file, which is left cut short. Release 0.3.0 saves it all. In the control only the store restarts."""
import threading

from harness import Grid, expect, main
from q_support import await_health
from y_support import Job

PART, PARTS = 100_000, 16


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs, "--stores", "1") as grid:
        path, job = grid.north / "checkpoint", Job(grid)
        path.write_bytes(b"o" * PART * PARTS)
        await_health(grid)
        job.run(f"import time; fd = os.open('{path}', os.O_WRONLY | os.O_TRUNC)")

        nodes = ["southmere-store1", "southmere-meta1"] if trigger else ["southmere-store1"]
        grid.lab("stop", *nodes)
        reboot = threading.Timer(12, grid.lab, ["start", *nodes])
        reboot.start()
        outcome = job.attempt(f"for _ in range({PARTS}): os.write(fd, os.urandom({PART})); time.sleep(1)")
        reboot.join()
        job.run("os.close(fd)")
        expect(outcome == "ok", f"a write gave {outcome}, and the file has {path.stat().st_size} of {PART * PARTS} bytes")


main(story)
