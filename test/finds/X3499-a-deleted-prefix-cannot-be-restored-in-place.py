"""Keys that were deleted through S3 cannot be restored in place, once another key has been put under their emptied prefix.

In the control one key is never deleted, so the prefix stays."""
from harness import Grid, expect, main
from w_support import S3, add_user


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        add_user(grid, "ada")
        s3 = S3(grid, user="ada")
        s3.must("PUT", "/ada/logs/monday", b"data")
        if not trigger:
            s3.must("PUT", "/ada/logs/sunday", b"data")
        s3.must("DELETE", "/ada/logs/monday")
        s3.must("PUT", "/ada/logs/tuesday", b"data")
        done = grid.attempt("trash", "restore", "/ada/logs", "--credential", "ada")
        expect(s3("GET", "/ada/logs/monday").ok, done.stderr.strip())


main(story)
