"""`twinfs cp` begins on a file that has an unsaved write, and its job then syncs it and lengthens it with fallocate. No byte has changed, yet the copy fails.
In the control the job lengthens it with a write."""
import os
import subprocess
import time

from harness import Grid, expect, main

SIZE = 48 << 20


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs, "--stores", "2") as grid:
        path = grid.north / "output"
        path.write_bytes(b"A" * SIZE)
        copy = grid.spawn("bash", "-c", f"read; exec {twinfs} cp {path} -", stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        with path.open("r+b", buffering=0) as file:
            file.write(b"A")
            copy.stdin.close()
            copy.stdout.read(1000)
            time.sleep(0.3)
            os.fsync(file.fileno())
            if trigger:
                os.posix_fallocate(file.fileno(), SIZE, 4096)
            else:
                os.pwrite(file.fileno(), bytes(4096), SIZE)
            copy.stdout.read()
        expect(copy.wait() == 0, copy.stderr.read().decode().strip())


main(story)
