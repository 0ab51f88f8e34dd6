#!/usr/bin/python3
"""A centre gets EROFS and old contents while its relay reaches only the cut-off site, though another relay reaches the lease holder."""
import subprocess
import time

from harness import Grid, error_of, expect, main


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs, "--centres", "1", "--relays", "2") as grid:
        centre = grid.mount("centre")
        # The first relay's route to Northgate leads through Southmere, and so over the link.
        grid.lab("kill", "centre-relay1")
        relay = grid.spawn(twinfs, "relay", "centre-relay1", "--lab-place", "southmere", stderr=subprocess.DEVNULL)
        time.sleep(3)
        # A restart of the second moves the mount to the first.
        grid.lab("kill", "centre-relay2")
        (centre / "file").write_text("old")
        time.sleep(12)
        grid.lab("start", "centre-relay2")
        time.sleep(5)

        grid.lab("cut", "northgate", "southmere")
        if not trigger:  # A relay that is dead does no harm.
            grid.end(relay)
        (grid.north / "file").write_text("new")
        time.sleep(20)
        refusal, read = error_of((centre / "results").mkdir), (centre / "file").read_text()
        expect(refusal is None and read == "new", f"20 s after the cut, mkdir gave {refusal}, and a read gave {read!r}")


main(story)
