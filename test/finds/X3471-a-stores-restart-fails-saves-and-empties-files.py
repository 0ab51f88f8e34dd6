#!/usr/bin/python3
"""With one store at each site, a restart of one that takes 12 s makes saves fail with EROFS, and leaves an overwritten file empty.

The runbook says of a restart of one server at a time that "programs see pauses, and no errors". Release 0.3.0 waits, and saves the file.
In the control the restart takes 2 s.
"""
import os
import threading

from harness import Grid, error_of, expect, main
from q_support import await_health


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs, "--stores", "1") as grid:
        (grid.north / "checkpoint").write_bytes(os.urandom(1 << 20))
        await_health(grid)
        grid.lab("stop", "southmere-store1")
        restart = threading.Timer(12 if trigger else 2, grid.lab, ["start", "southmere-store1"])
        restart.start()
        error = error_of(lambda: (grid.north / "checkpoint").write_bytes(os.urandom(1 << 20)))
        restart.join()
        await_health(grid)
        expect(error is None, f"the save gave {error}, and the file now has {len((grid.south / 'checkpoint').read_bytes())} bytes")


main(story)
