"""If a site's servers stall as its cut heals, `stat` shows an old file, and the thread's next call finds `user.twinfs.stale` to be 0.

In the control the mount has `--default-permissions=false`.
"""
import os
import time

from harness import Grid, error_of, expect, main, wait_for


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        south = grid.add_mount("south", "--site", "southmere", *([] if trigger else ["--default-permissions=false"]))
        there, here = grid.north / "f", south / "f"
        there.write_text("old")
        assert here.read_text() == "old"
        grid.lab("cut", "southmere", "witness")
        grid.lab("cut", "southmere", "northgate")
        wait_for("a save", 30, lambda: not error_of(lambda: there.write_text("newer")))
        wait_for("a flag", 30, lambda: os.getxattr(here, "user.twinfs.stale") == b"1")
        assert here.stat().st_size == len("old")
        answered = time.monotonic()
        grid.lab("pause", "southmere-meta1")
        grid.lab("pause", "southmere-meta2")
        grid.spawn("sh", "-c", 'sleep 1.5; "$0" lab heal >/dev/null', twinfs)
        delay = time.monotonic() - answered
        flag = os.getxattr(here, "user.twinfs.stale")
        grid.lab("resume", "southmere-meta1")
        grid.lab("resume", "southmere-meta2")
        assert delay < 0.9 or flag == b"1"
        expect(flag == b"1", f"stat gave the old size, and a question {delay:.1f} s later was told that it was not stale")


main(story)
