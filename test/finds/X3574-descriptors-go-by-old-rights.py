"""Through a descriptor, a file has the ACL and the owner from before another machine changed them.

In the control the mount has `--default-permissions=false`.
"""
import os
import struct

from harness import Grid, error_of, expect, main

ACL, USER, NOBODY = "system.posix_acl_access", 2001, 0xFFFFFFFF


def acl_for(reader: int) -> bytes:
    entries = [(1, 6, NOBODY), (2, 4, reader), (4, 0, NOBODY), (16, 4, NOBODY), (32, 0, NOBODY)]
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *e) for e in entries)


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        south = grid.add_mount("south", "--site", "southmere", *([] if trigger else ["--default-permissions=false"]))
        there = grid.north / "f"
        there.write_text("data")
        os.setxattr(there, ACL, acl_for(3001))
        with (south / "f").open() as f:
            assert os.getxattr(f.fileno(), ACL) == acl_for(3001)
            os.setxattr(there, ACL, acl_for(3002))
            is_old = os.getxattr(f.fileno(), ACL) != acl_for(3002)
            os.chown(there, USER, -1)
            os.seteuid(USER)
            refusal = error_of(lambda: os.fchmod(f.fileno(), 0o600))
            os.seteuid(0)
        expect(not is_old and not refusal, f"fgetxattr gave the old ACL: {is_old}; the new owner's fchmod gave {refusal}")


main(story)
