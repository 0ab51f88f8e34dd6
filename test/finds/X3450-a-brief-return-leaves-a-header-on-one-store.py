"""A site's brief return leaves the small first part of a single-site file on one machine, and one store's loss then loses the file.
That part was saved just before the site died. The control saves it just after, once the grid is single-site."""
import sys
import time

from harness import Grid, expect, main
from y2_support import append, bring_back, fault_in, holders, lose, mark

HEADERS = """
import itertools, os, pathlib, sys
for n in itertools.count():
    pathlib.Path(sys.argv[1], f"result{n:05}").write_bytes(os.urandom(4096))
    if os.path.exists(sys.argv[2]):
        break
"""


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs, "--set", "grace=2s") as grid:
        if not trigger:
            lose(grid, "northgate")
        job = grid.spawn(sys.executable, "-c", HEADERS, grid.south, grid.tmp / "stop")
        time.sleep(1)
        if trigger:
            lose(grid, "northgate")
        (grid.tmp / "stop").touch()
        assert job.wait(60) == 0
        time.sleep(2)

        # The header on the fewest stores is one that the metadata servers still hold inline, if there is any.
        path = min(grid.south.iterdir(), key=lambda file: len(holders(grid, "southmere", file.read_bytes())))
        header = path.read_bytes()
        body = append(grid, path, 40 << 20)

        bring_back(grid, "northgate", mbit=8)
        time.sleep(10)
        assert mark(path) == {"southmere"}, "the file has crossed already"
        lose(grid, "northgate", "wipe")

        machines = holders(grid, "southmere", header)
        assert machines, "the header is on no store"
        grid.lab("wipe", machines[0])
        grid.lab("kill", "southmere-mount")
        grid.lab("start", machines[0], "southmere-mount")
        fault = fault_in(path, header + body)
        expect(not fault, f"a file that was only ever safe at Southmere had its header on {machines}, and after one store's loss a read gives: {fault}")


main(story)
