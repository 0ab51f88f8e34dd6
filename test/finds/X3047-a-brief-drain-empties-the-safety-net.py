"""Draining an empty store for three seconds deletes the safety net's files for good, at both sites, with no warning of that.
Each site has over a quarter of its room free throughout, and nothing is being saved. The control drains nothing."""
import os
import subprocess
import time

from harness import Grid, expect, main
from q2_support import free_address, said
from q_support import await_health
from w_support import Dav

MIB = 1 << 20


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs, "--set", "grace=1s", "--set", "store_capacity=20MiB") as grid:
        dav = Dav(grid)
        dav.must("PUT", "/thesis", os.urandom(12 * MIB))
        for n in range(40):
            (grid.north / str(n)).write_bytes(os.urandom(MIB))
        for site in ("northgate", "southmere"):
            grid.run("node", "add", f"{site}-store4", "--site", site, "--address", free_address())
            grid.spawn(twinfs, "store", f"{site}-store4", stderr=subprocess.DEVNULL)
        await_health(grid)
        dav.must("DELETE", "/thesis")
        time.sleep(3)
        assert "/thesis" in grid.run("trash", "list", "/")
        if trigger:
            grid.attempt("node", "drain", "southmere-store4")
        time.sleep(3)
        grid.run("node", "undrain", "southmere-store4")
        restored = grid.attempt("trash", "restore", "/thesis")
        expect(restored.returncode == 0, said(restored))


main(story)
