"""When one user of a centre's mount is removed, another's `close` of a log that they share fails, and drops her lines.

In the control the user who is removed has not written to the log."""
import subprocess

from a_support import Centre, User
from harness import Grid, expect, main

JOB = """import os
log = os.open("log", os.O_WRONLY | os.O_APPEND)
os.write(log, b"%d " % os.getuid())
print(flush=True)
input()
os.close(log)"""


def start(user: User) -> subprocess.Popen[str]:
    job = user.spawn(f"exec python3 -c '{JOB}'", stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    assert job.stdout.readline() == "\n"
    return job


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        centre = Centre(grid)
        centre.ada.run("touch log; chmod 660 log")
        ada = start(centre.ada)
        start(centre.bob)
        grid.run("user", "remove", "bob" if trigger else "eve")
        said = ada.communicate("\n")[0].strip().rpartition("\n")[2]
        saved = (grid.south / "lhc/log").read_text()
        expect(ada.returncode == 0 and "7001" in saved, f"ada's close gave {said!r}, and the log has {saved!r}")


main(story)
