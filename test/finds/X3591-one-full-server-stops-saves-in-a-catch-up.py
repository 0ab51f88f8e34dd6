"""While a returning site catches up, every save gives ENOSPC if just one of its two metadata servers has a full disk.
The other has room, so saves go on both before its return and after its catch-up. In the control no disk is full."""
import time

from full_support import make_files
from harness import Grid, error_of, expect, main
from y2_support import await_mode, lose


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        def save() -> str | None:
            return error_of(lambda: (grid.north / "result").write_text("a week's work"))

        if trigger:
            grid.lab("disk", "fill", "southmere-meta1")
            time.sleep(5)
        assert not save()
        lose(grid, "southmere")
        make_files(grid.north / "backlog", 1000)
        grid.lab("link", "--mbit", 10)  # so that this backlog stands for a large one
        grid.lab("start", "southmere")
        time.sleep(8)
        refusal = save()
        assert grid.status()["mode"] == "single-site"

        grid.lab("link", "--mbit", 0)
        await_mode(grid, "two-site")
        time.sleep(3)
        expect(not refusal, f"in the catch-up a save gave {refusal}; after it, with the same disks, {save() or 'success'}")


main(story)
