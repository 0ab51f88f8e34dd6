"""Overwriting one S3 key again and again pushes a deleted file out of the safety net at once, far below the quota.

In the control the key is put once."""
import time

from harness import Grid, expect, main
from w_support import S3, Dav, add_user


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        add_user(grid, "bob")
        grid.run("quota", "set", "user", "bob", "--bytes", "10MiB")
        dav, s3 = Dav(grid, user="bob"), S3(grid, user="bob")
        dav.must("PUT", "/bob/thesis", b"the only copy")
        dav.must("DELETE", "/bob/thesis")
        for _ in range(15 if trigger else 1):
            s3.must("PUT", "/bob/checkpoint", b"x" * (1 << 20))
        deadline = time.monotonic() + 25
        while time.monotonic() < deadline and "thesis" in grid.run("trash", "list", "/bob"):
            time.sleep(1)
        done = grid.attempt("trash", "restore", "/bob/thesis")
        expect(done.returncode == 0, "a file that was deleted through WebDAV seconds ago is gone for good")


main(story)
