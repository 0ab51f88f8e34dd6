"""An S3 copy onto a colleague's file gets 403 if the source is for the group only, even when both files have the same rights.

A team works with umask 007. ada may put bob's file, and copy onto it over WebDAV. In the control anyone may read both files.
"""
from a_support import Centre
from harness import Grid, expect, main
from w_support import S3, Dav


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        centre, umask = Centre(grid), "007" if trigger else "002"
        grid.run("credential", "issue", "user/ada")
        centre.ada.run(f"umask {umask}; mkdir team; echo new > team/draft")
        centre.bob.run(f"umask {umask}; echo old > team/paper")
        s3 = S3(grid, user="ada")
        Dav(grid, user="ada").must("COPY", "/lhc/team/draft", None, {"Destination": "/lhc/team/paper"})
        s3.must("PUT", "/lhc/team/paper", b"put\n")
        copied = s3("PUT", "/lhc/team/paper", None, {"x-amz-copy-source": "/lhc/team/draft"})
        expect(copied.ok, f"the copy got {copied}")
        left = centre.bob.run("stat -c %u team/paper; cat team/paper").split()
        expect(left == ["7002", "new"], f"the file's owner and contents are {left}")


main(story)
