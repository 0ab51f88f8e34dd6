#!/usr/bin/python3
"""Long after a cut-off site has restarted, reads of files that were open stall for 6 s, though its stores have them."""
import os
import time

from harness import Grid, expect, main


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        for name in "abcd":
            (grid.north / name).write_bytes(os.urandom(9 << 20))
        files = [os.open(grid.south / name, os.O_RDONLY) for name in "abcd"]
        grid.lab("cut", "northgate", "southmere")
        time.sleep(6)
        if trigger:
            grid.lab("kill", "southmere")
            grid.lab("start", "southmere")
        time.sleep(10)
        for file in files:
            began = time.monotonic()
            os.pread(file, 9, 5 << 20)
            took = time.monotonic() - began
            expect(took < 4, f"a read of 9 bytes took {took:.1f} s")


main(story)
