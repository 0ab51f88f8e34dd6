"""In an outage, a job's `close` gives EIO and drops its output if one store takes a minute to reboot.
The manual has it wait for the store, for ten minutes. In the control the store is back after 20 s."""
import threading

from harness import Grid, expect, main
from y2_support import fault_in, holders, lose
from y_support import Job

FIRST, SECOND = b"before the outage\n", b"in the outage\n"


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        path, job = grid.north / "log", Job(grid)
        job.run(f"fd = os.open('{path}', os.O_WRONLY | os.O_CREAT); os.write(fd, {FIRST!r} * 9000); os.fsync(fd)")
        lose(grid, "southmere")
        job.run(f"os.write(fd, {SECOND!r} * 9000); import time; time.sleep(6)")

        (store,) = holders(grid, "northgate", FIRST)
        grid.lab("stop", store)
        reboot = threading.Timer(60 if trigger else 20, grid.lab, ("start", store))
        reboot.start()
        outcome = job.attempt("os.close(fd)")
        reboot.join()
        expect(outcome == "ok", f"the close gave {outcome} before the store was back, and {len(FIRST + SECOND) * 9000 - path.stat().st_size} bytes were dropped")
        assert not fault_in(path, FIRST * 9000 + SECOND * 9000)


main(story)
