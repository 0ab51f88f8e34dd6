"""A user who may `stat` a file but not read it gets EACCES for `user.twinfs.stale` and `user.twinfs.sites`.

In the control the mount has `--default-permissions=false`.
"""
import os

from harness import Grid, error_of, expect, main


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        box = grid.add_mount("south", "--site", "southmere", *([] if trigger else ["--default-permissions=false"])) / "box"
        box.mkdir()
        box.chmod(0o733)
        (box / "f").touch()
        (box / "f").chmod(0o622)
        os.seteuid(2001)
        try:
            (box / "f").write_text("handed in")
            errors = [error_of(lambda: os.getxattr(box, "user.twinfs.stale")), error_of(lambda: os.getxattr(box / "f", "user.twinfs.sites"))]
        finally:
            os.seteuid(0)
        expect(not any(errors), f"the drop box's flag and the saved file's sites gave {errors}")


main(story)
