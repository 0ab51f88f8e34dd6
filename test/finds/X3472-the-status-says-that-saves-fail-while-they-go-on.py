#!/usr/bin/python3
"""If a site returns while most of the other's stores are down, `twinfs status` says that saves fail, though they succeed.

In the control the site stays away, and saves do fail.
"""
import time

from harness import Grid, expect, main
from q2_support import await_mode


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        time.sleep(2)  # for the stores to become keepers
        grid.lab("kill", "southmere")
        await_mode(grid, "single-site")
        grid.lab("kill", "northgate-store1", "northgate-store2")
        if trigger:
            grid.lab("start", "southmere")
        time.sleep(12)
        before = grid.status()
        saved = grid.attempt("cp", "-", "twinfs:/file", input="x" * (1 << 20)).returncode == 0
        expect(not (saved and before["saves"] == grid.status()["saves"] == "fail"), f"a save succeeded, and the status says: {before['summary']}")


main(story)
