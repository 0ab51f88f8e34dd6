#!/usr/bin/python3
"""While the primary's path to one site's stores is cut, every save gets EIO and leaves its file empty, where a wait is promised."""
import time

from harness import error_of, expect, main
from machines_support import HOSTS, Machines


def story(twinfs: str, trigger: bool) -> None:
    with Machines(twinfs) as grid:
        file = grid.north / "results"
        file.write_text("old")
        for store in (f"southmere-store{n}" for n in (1, 2, 3)):  # In the control, nobody reaches them.
            grid.cut(store, *([grid.status()["primary"]] if trigger else HOSTS.keys() - {store}))
        time.sleep(5)
        began = time.monotonic()
        error = error_of(lambda: file.write_text("new"))
        expect(error is None, f"the save gave {error} after {time.monotonic() - began:.1f} s, and the file has {file.stat().st_size} bytes")


main(story)
