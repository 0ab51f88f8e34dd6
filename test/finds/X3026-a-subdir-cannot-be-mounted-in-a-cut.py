"""At a site that is cut off, a mount with --subdir cannot be started again, so its users can read nothing.

In the control the mount is of the whole grid."""
import time

from harness import Grid, error_of, expect, main, wait_for


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        (grid.north / "projects").mkdir()
        (grid.north / "projects/input").write_text("42")
        flags = ["--site", "southmere", "--ro", "--subdir", "/projects" if trigger else "/"]
        path = grid.add_mount("node", *flags)
        file = path / ("input" if trigger else "projects/input")
        grid.lab("cut", "northgate", "southmere")
        grid.children[-1].kill()
        time.sleep(5)
        log = grid.tmp / "again.log"
        again = grid.spawn(twinfs, "mount", path, *flags, stderr=log.open("w"))
        wait_for("mount or failure", 90, lambda: again.poll() is not None or error_of(file.read_text) is None)
        expect(again.poll() is None, log.read_text().strip().rpartition("\n")[2])


main(story)
