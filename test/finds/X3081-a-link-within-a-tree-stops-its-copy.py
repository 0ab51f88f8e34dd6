"""WebDAV's COPY refuses a tree that has a link to one of its own directories, if the link names the tree.

In the control the link does not name the tree."""
from harness import Grid, expect, main
from w_support import Dav


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        (grid.north / "tree" / "run7").mkdir(parents=True)
        (grid.north / "tree" / "latest").symlink_to("../tree/run7" if trigger else "run7")
        dav = Dav(grid)
        copied = dav("COPY", "/tree", None, {"Destination": dav.url + "/copy"})
        expect(copied.ok, f"the COPY got {copied}")


main(story)
