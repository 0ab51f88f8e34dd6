"""After `node remove`, a running console says for ever that the store is down, that files may depend on it, and to start it.
Its cluster.toml no longer has the store. The control starts the console after the removal."""
import json
import subprocess
import time
import urllib.request

from harness import Grid, expect, main
from q2_support import free_address
from q_support import SAFE, await_health


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        await_health(grid)
        address = free_address()

        def start_console() -> None:
            grid.spawn(twinfs, "console", "--listen", address, stderr=subprocess.DEVNULL)
            time.sleep(2)

        if trigger:
            start_console()
        grid.run("node", "drain", "northgate-store2")
        grid.run("node", "remove", "northgate-store2")
        grid.lab("stop", "northgate-store2")
        if not trigger:
            start_console()
        await_health(grid)
        time.sleep(8)
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{address}/status.json") as page:
            shown = json.load(page)
        expect(shown["summary"] == SAFE, f"the console says: {shown['summary']} {shown['to_do']}")


main(story)
