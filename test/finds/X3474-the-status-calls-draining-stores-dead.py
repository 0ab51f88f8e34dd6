#!/usr/bin/python3
"""Once a site's last store is draining, the grid goes single-site, and the status says that the site has no running store, with nothing to do.

Every node runs. Release 0.3.0 stays two-site, and says what to do. In the control one store stays in service.
"""
import time

from harness import Grid, expect, main
from q2_support import put


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs, "--stores", "2") as grid:
        for n in (1, 2) if trigger else (1,):
            grid.run("node", "drain", f"southmere-store{n}", "--wait=false")
        put(grid, "/file", "x" * (1 << 20))
        time.sleep(2)
        status = grid.status()
        why, to_do = " ".join(status["why"]), " ".join(status["to_do"])
        expect(status["mode"] == "two-site" or ("no running store" not in why and "undrain" in to_do), f"{status['mode']}, because: {why} To do: {to_do or 'nothing'}")


main(story)
