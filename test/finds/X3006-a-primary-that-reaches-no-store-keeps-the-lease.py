#!/usr/bin/python3
"""A primary that has lost its path to the stores keeps the lease, so no file can be saved, though its standby reaches them all."""
import time

from harness import error_of, expect, main
from machines_support import NODES, Machines


def story(twinfs: str, trigger: bool) -> None:
    with Machines(twinfs) as grid:
        assert grid.status()["primary"] == "northgate-meta1"
        grid.cut("northgate-meta1", *(node for node in NODES if "store" in node))
        if not trigger:  # A worse fault is survived.
            grid.cut("northgate-meta1", *NODES[1:])
        time.sleep(5)
        deadline = time.monotonic() + 55
        while (error := error_of(lambda: (grid.north / "results").write_text("new"))) and time.monotonic() < deadline:
            time.sleep(1)
        expect(error is None, f"a minute after the cut, saves still give {error}, and the primary is {grid.status().get('primary')}")


main(story)
