"""Another machine's copy and truncation of `job > log` loses the lines since the job's last `fsync`.

In the control the job never calls `fsync`.
"""
import os
import shutil
import time

from harness import Grid, expect, main, wait_for


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        log, rotated = grid.south / "log", grid.south / "log.1"
        with (grid.north / "log").open("wb", buffering=0) as job:
            job.write(b"line\n")
            wait_for("a background save", 30, lambda: log.exists() and log.stat().st_size)
            job.write(b"line\n")
            if trigger:
                os.fsync(job)
            for _ in range(10):
                job.write(b"line\n")
            time.sleep(1)
            shutil.copyfile(log, rotated)
            os.truncate(log, 0)
        kept = (rotated.read_bytes() + log.read_bytes()).count(b"line\n")
        expect(kept == 12, f"no call failed, and the two files have {kept} of 12 lines")


main(story)
