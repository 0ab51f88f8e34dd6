"""A WebDAV MOVE of a link onto a second link, through which it leads, succeeds and leaves neither name.

libz.so leads to libz.so.1, and that to libz.so.1.3. In the control both lead straight to the file."""
from harness import Grid, expect, main
from w_support import Dav


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        dav, lib = Dav(grid), grid.north / "lib"
        lib.mkdir()
        (lib / "libz.so.1.3").write_text("code")
        (lib / "libz.so.1").symlink_to("libz.so.1.3")
        (lib / "libz.so").symlink_to("libz.so.1" if trigger else "libz.so.1.3")
        move = dav("MOVE", "/lib/libz.so", None, {"Destination": "/lib/libz.so.1"})
        read = dav("GET", "/lib/libz.so.1")
        expect(read.body == b"code", f"the MOVE got {move.status}, a GET of its destination gets {read.status}, and the listing is {dav.names('/lib')}")


main(story)
