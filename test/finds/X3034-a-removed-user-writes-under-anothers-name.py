"""A user who has been removed overwrites a file, because another's `close` on that mount saves his bytes as hers.

In the control she has written nothing, and his bytes are refused."""
import subprocess

from a_support import Centre
from harness import Grid, expect, main

JOB = """import os
file = os.open("table", os.O_WRONLY)
while True:
    print(flush=True)
    exec(input())"""


def tell(job: subprocess.Popen[str], statement: str) -> None:
    print(statement, file=job.stdin, flush=True)
    job.stdout.readline()


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        centre = Centre(grid)
        centre.ada.run("echo results >table; chmod 660 table")
        ada, bob = (user.spawn(f"exec python3 -c '{JOB}'", stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
                    for user in (centre.ada, centre.bob))
        assert ada.stdout.readline() + bob.stdout.readline() == "\n\n"
        tell(bob, "os.pwrite(file, b'result', 0)")
        grid.run("user", "remove", "bob")
        tell(bob, "os.pwrite(file, b'spoilt', 0)")
        if trigger:
            tell(ada, "os.pwrite(file, b'more', 8)")
        tell(ada, "os.close(file)")
        tell(bob, "os.close(file)")
        saved = (grid.south / "lhc/table").read_text()
        expect("spoilt" not in saved, f"what bob wrote after his removal is saved: {saved!r}")


main(story)
