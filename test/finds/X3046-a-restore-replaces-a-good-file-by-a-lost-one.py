"""`snapshot restore` and `versions rollback` replace a readable file by one whose contents are lost, and report success.
Both stores of the file had lost their disks, and it was written again with `twinfs cp`, as fsck advises. The control loses no disk."""
import time

from harness import Grid, expect, main, wait_for
from q2_support import put, stores
from q_support import await_health

OLD, NEW = "old" * 200_000, "new" * 200_000


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        await_health(grid)
        grid.run("mkdir", "/s", "/v")
        grid.run("quota", "set", "project", "/s", "--scratch")
        grid.run("versions", "on", "/v")
        for path in ("/s/f", "/v/f"):
            put(grid, path, OLD)
        grid.run("snapshot", "create", "/s", "monday")
        time.sleep(2)
        monday = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
        if trigger:
            grid.lab("wipe", *stores("northgate"), *stores("southmere"))
            grid.lab("start", *stores("northgate"), *stores("southmere"))
            wait_for("survey", 60, lambda: "none has an intact copy" in str(grid.status()["at_risk"]))
        misled = []
        for path, command in (("/s/f", ("snapshot", "restore", "/s", "--from", "monday")), ("/v/f", ("versions", "rollback", "/v", "--to", monday))):
            put(grid, path, NEW)
            done = grid.attempt(*command)
            if grid.attempt("cat", path).stdout not in ((OLD,) if done.returncode == 0 else (OLD, NEW)):
                misled.append(f"`{command[0]} {command[1]}` exits {done.returncode}, and {path} cannot be read")
        expect(not misled, "; ".join(misled))


main(story)
