#!/usr/bin/python3
"""The stores never free the bytes that are cut off or overwritten in a file, unless they are over half of a save and 64 KiB."""
import os
import subprocess
import time

from harness import Grid, expect, main

MIB = 1 << 20


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs, "--stores", "2", "--set", "grace=1s") as grid:
        def used() -> int:
            folders = [grid.dir / "nodes" / f"northgate-store{n}" / part for n in (1, 2) for part in ("packs", "blobs")]
            return int(subprocess.run(["du", "-cms", *folders], capture_output=True, text=True, check=False).stdout.split()[-2])

        live = 55 if trigger else 45
        for name in "abc":
            (grid.north / name).write_bytes(os.urandom(MIB) * 100)
            os.truncate(grid.north / name, live * MIB)
        allowed, deadline = 3 * live * 1.1 + 2 * 16, time.monotonic() + 45
        while used() > allowed and time.monotonic() < deadline:
            time.sleep(1)
        expect(used() <= allowed, f"the files have {3 * live} MiB, and a site's stores still use {used()} MiB, where {allowed:.0f} are promised")


main(story)
