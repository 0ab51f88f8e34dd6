"""A job deletes its scratch file and later closes it. Meanwhile another machine, which had only an unrelated file open, has died, and the lease has moved.
Nobody has the scratch file open, so its room in the quota must come back. In the control the other machine lives."""
import os
import signal
import time

from harness import Grid, error_of, expect, main, wait_for

DATA = bytes(900_000)


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs, "--stores", "2") as grid:
        grid.run("mkdir", "/project")
        grid.run("quota", "set", "project", "/project", "--bytes", "1MiB", "--scratch")
        (grid.north / "unrelated").write_text("x")
        reader = grid.spawn("bash", "-c", f"exec sleep 300 <{grid.south}/unrelated")
        scratch, result = grid.north / "project/scratch", grid.north / "project/result"
        scratch.write_bytes(DATA)
        fd = os.open(scratch, os.O_RDONLY)
        scratch.unlink()
        wait_for("count of the open file", 60, lambda: '"deleted_files":1' in grid.run("quota", "/project", "--json"))
        if trigger:
            grid.lab("kill", "southmere-mount")
            reader.send_signal(signal.SIGKILL)
        grid.run("switchover", "southmere")
        os.close(fd)
        deadline = time.monotonic() + 75
        while (error := error_of(lambda: result.write_bytes(DATA))) and time.monotonic() < deadline:
            time.sleep(2)
        expect(not error, f"75 s after the deleted file's last close, a save into the empty project gives {error}")


main(story)
