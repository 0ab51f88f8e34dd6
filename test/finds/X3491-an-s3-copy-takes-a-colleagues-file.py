"""An S3 copy of a file of mode 640 over a colleague's shared file makes that the copier's, and shuts its owner out.

In the control anyone may read the source."""
import os

from harness import Grid, expect, main
from w_support import S3, Dav, add_user


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        team = grid.north / "team"
        team.mkdir()
        team.chmod(0o777)
        for name, uid, mode in ("ada", 2001, 0o640 if trigger else 0o644), ("bob", 2002, 0o666):
            add_user(grid, name, "--uid", str(uid))
            (team / name).write_text(name)
            os.chown(team / name, uid, (grid.north / name).stat().st_gid)
            (team / name).chmod(mode)
        copy = S3(grid, user="ada")("PUT", "/team/bob", None, {"x-amz-copy-source": "/team/ada"})
        now, read = (team / "bob").stat(), Dav(grid, user="bob")("GET", "/team/bob")
        expect(now.st_uid == 2002 and read.ok,
               f"the copy got {copy.status}; bob's file now has owner {now.st_uid} and mode {now.st_mode & 0o777:o}, and his GET gets {read.status}")


main(story)
