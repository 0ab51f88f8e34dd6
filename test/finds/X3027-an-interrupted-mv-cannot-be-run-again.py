"""An interrupted `twinfs mv`, `rm` or `mkdir` of many paths says to run it again, and then does none of the rest.

In the control nothing is interrupted."""
import os
import signal
import subprocess

from harness import Grid, expect, main, wait_for

COUNT = 100


def is_finished(grid: Grid, interrupt: bool, words: list[str], wanted: int) -> bool:
    """Runs a command that is to leave `wanted` names in /to."""
    def count() -> int:
        return len(os.listdir(grid.north / "to"))

    before = count()
    first = grid.spawn(grid.twinfs, *words, stderr=subprocess.PIPE, text=True)
    if interrupt:
        wait_for("first change", 30, lambda: count() != before)
        first.send_signal(signal.SIGINT)
        assert "run the same command again" in first.communicate()[1], "it ended before the signal"
        grid.attempt(*words)
    first.wait()
    return count() == wanted


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        sources, targets = ([f"/{top}/{i}" for i in range(COUNT)] for top in ("from", "to"))
        stuck = []
        for there, words, wanted in (sources, ["mv", *sources, "/to"], COUNT), (targets, ["rm", "-r", *targets], 0), ([], ["mkdir", *targets], COUNT):
            grid.run("mkdir", "-p", "/to", *there)
            if not is_finished(grid, trigger, words, wanted):
                stuck.append(words[0])
            grid.run("rm", "-r", "/to")
        expect(not stuck, f"run again as advised, these did not carry on: {', '.join(stuck)}")


main(story)
