"""WebDAV's COPY over a colleague's shared file takes it from him, so that he cannot read it.

In the control anyone may read the source."""
from harness import Grid, expect, main
from w_support import Dav, add_user


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        for user in "ada", "bob":
            add_user(grid, user)
        ada, bob = Dav(grid, user="ada"), Dav(grid, user="bob")
        (grid.north / "team").mkdir()
        (grid.north / "team").chmod(0o777)
        bob.must("PUT", "/team/plan", b"old")
        (grid.north / "team" / "plan").chmod(0o666)
        ada.must("PUT", "/ada/plan", b"new")
        (grid.north / "ada" / "plan").chmod(0o640 if trigger else 0o644)
        copied = ada("COPY", "/ada/plan", None, {"Destination": ada.url + "/team/plan"})
        read = bob("GET", "/team/plan")
        expect(read.ok, f"the COPY got {copied.status}, and the file's owner now gets {read.status}")


main(story)
