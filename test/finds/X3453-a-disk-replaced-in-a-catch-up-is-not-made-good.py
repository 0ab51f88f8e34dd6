"""If a store's disk is replaced while the other site catches up, part of a single-site file stays on one machine for all of the next outage.
One store's loss then loses the file. The control replaces the disk just before the site returns."""
import time

from harness import Grid, expect, main, wait_for
from y2_support import append, bring_back, fault_in, holders, lose, mark


def replace_disk(grid: Grid, store: str) -> None:
    grid.lab("wipe", store)
    grid.lab("start", store)


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs, "--set", "grace=2s") as grid:
        path = grid.north / "result"
        lose(grid, "southmere")
        first, second = append(grid, path, 5 << 20), append(grid, path, 60 << 20)
        store = holders(grid, "northgate", first)[0]
        if not trigger:
            replace_disk(grid, store)
            time.sleep(8)
        bring_back(grid, "southmere", mbit=24)
        if trigger:
            replace_disk(grid, store)
        wait_for("copy of the first part", 90, lambda: holders(grid, "southmere", first[-64:]))
        time.sleep(4)
        assert mark(path) == {"northgate"}, "the file has crossed already"
        lose(grid, "southmere", "wipe")
        time.sleep(25)  # for repair, which has little to do

        machines = holders(grid, "northgate", first)
        replace_disk(grid, machines[0])
        grid.lab("kill", "northgate-mount")
        grid.lab("start", "northgate-mount")
        fault = fault_in(path, first + second)
        expect(not fault, f"repair left the first part of a single-site file on {machines}, and after one store's loss a read gives: {fault}")


main(story)
