"""A `twinfs cat` succeeds and exits while its site is cut off. After the heal, `node remove` of a drained store waits for it as for a
program that has died. In the control the command ends just after the heal."""
import subprocess
import time

from harness import Grid, expect, main
from y2_support import append, await_catch_up, await_mode, holders


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs, "--set", "grace=3s") as grid:
        data = append(grid, grid.north / "input", 2 << 20)
        store = holders(grid, "northgate", append(grid, grid.north / "unrelated", 2 << 20))[0]
        cat = grid.spawn(twinfs, "cat", "--site", "southmere", "/input", stdout=subprocess.PIPE)
        time.sleep(2)
        grid.lab("cut", "northgate", "southmere")
        await_mode(grid, "single-site")
        read = cat.stdout.read() if trigger else b""
        grid.lab("heal")
        await_catch_up(grid)
        time.sleep(5)
        assert read + cat.stdout.read() == data
        assert cat.wait() == 0

        (grid.north / "unrelated").unlink()
        time.sleep(15)
        grid.run("node", "drain", store)
        removal = subprocess.run(["timeout", "60", twinfs, "node", "remove", store], env=grid.env, capture_output=True, text=True, check=False)
        expect(removal.returncode == 0, f"with no program running, the removal still waited after a minute: {' '.join(removal.stderr.split())[-100:]}")


main(story)
