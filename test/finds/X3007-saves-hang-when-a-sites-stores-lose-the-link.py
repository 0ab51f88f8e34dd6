#!/usr/bin/python3
"""When the lease holder's stores lose the link, saves at the other site hang, and the status finds nothing wrong."""
import contextlib
import subprocess

from harness import expect, main
from machines_support import HOSTS, Machines


def story(twinfs: str, trigger: bool) -> None:
    with Machines(twinfs) as grid:
        assert grid.status()["primary"] == "northgate-meta1"
        far = [name for name in HOSTS if name.startswith("southmere") and (trigger or name != "southmere-mount")]
        for n in 1, 2, 3:
            grid.cut(f"northgate-store{n}", *far)
        save = grid.spawn("dd", "if=/dev/urandom", f"of={grid.south}/results", "bs=1M", "count=1", "status=none")
        with contextlib.suppress(subprocess.TimeoutExpired):
            save.wait(65)
        ended, status = save.poll() is not None, grid.attempt("status").stdout.splitlines()[0]
        grid.heal()
        expect(ended, f"a save of 1 MiB had not ended after 65 s, and the status said {status!r}")


main(story)
