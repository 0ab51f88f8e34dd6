"""After `rm` of a file that was once overwritten through a gateway, `trash restore` succeeds with the older contents.

In the control the file is deleted through the gateway too."""
from harness import Grid, expect, main
from w_support import S3


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        s3 = S3(grid)
        s3.must("PUT", "/bucket")
        for contents in b"draft", b"final":
            s3.must("PUT", "/bucket/paper", contents)
        if trigger:
            (grid.north / "bucket" / "paper").unlink()
        else:
            s3.must("DELETE", "/bucket/paper")
        done = grid.attempt("trash", "restore", "/bucket/paper")
        got = s3("GET", "/bucket/paper").body
        expect(done.returncode or got == b"final", f"the command said {done.stdout.strip()!r}, and the file has {got!r}")


main(story)
