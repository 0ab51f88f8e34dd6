"""An AIO write at a chosen offset gives EIO if another machine has written there, though it is no append.
Both machines write a header to a file that was empty. The control has both writers on one machine."""
import platform

from harness import Grid, expect, main
from z_support import Program, read, shell

CALLS = {"x86_64": (206, 209, 208), "aarch64": (0, 2, 4)}  # io_setup, io_submit, io_getevents
WRITER = """
import ctypes, os, struct, sys
setup, submit, getevents = map(int, sys.argv[2:])
call, one = ctypes.CDLL(None).syscall, ctypes.c_long(1)
context, header, event = ctypes.c_ulong(), ctypes.create_string_buffer(b"second"), ctypes.create_string_buffer(32)
assert call(setup, 1, ctypes.byref(context)) == 0
fd = os.open(sys.argv[1], os.O_WRONLY)
print("open")
input()
request = ctypes.create_string_buffer(struct.pack("QIIHhIQQqQII", 0, 0, 0, 1, 0, fd, ctypes.addressof(header), 6, 0, 0, 0, 0))
assert call(submit, context, one, ctypes.byref(ctypes.c_void_p(ctypes.addressof(request)))) == 1
assert call(getevents, context, one, one, event, None) == 1
os.close(fd)
print(struct.unpack("QQqq", event)[2])
"""


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        shell(': >"$1"', grid.south / "data")
        writer = Program(grid, WRITER, grid.north / "data", *CALLS[platform.machine()])
        writer.reaches("open")
        shell('printf first. 1<>"$1"', (grid.south if trigger else grid.north) / "data")
        writer.go()
        result, data = writer.says(), read(grid.south / "data")
        expect(data == b"second", f"the later write returned {result}, and the file has {data}")


main(story)
