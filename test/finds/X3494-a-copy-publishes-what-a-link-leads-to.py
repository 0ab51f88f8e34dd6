"""A WebDAV COPY of a shared folder publishes a file of the copier's closed home, if a link in the folder leads to it.

The file has the usual mode, 644. In the control it has 600."""
from harness import Grid, expect, main
from w_support import Dav, add_user


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        for name in "ada", "bob":
            add_user(grid, name)
        ada, bob, team = Dav(grid, user="ada"), Dav(grid, user="bob"), grid.north / "team"
        (grid.north / "ada").chmod(0o700)
        ada.must("PUT", "/ada/patients", b"secret")
        (grid.north / "ada/patients").chmod(0o644 if trigger else 0o600)
        (team / "run7").mkdir(parents=True)
        team.chmod(0o777)
        (team / "run7/input").symlink_to("../../ada/patients")
        assert bob("GET", "/team/run7/input").status == 403
        copy = ada("COPY", "/team/run7", None, {"Destination": "/team/run8"})
        expect(bob("GET", "/team/run8/input").body != b"secret", f"the COPY got {copy.status}; bob gets 403 for run7/input, and reads run8/input")


main(story)
