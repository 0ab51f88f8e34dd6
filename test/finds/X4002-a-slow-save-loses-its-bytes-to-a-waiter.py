"""One mount has unsaved bytes, and another writes over some of them. If their save takes over a minute, they are dropped and `close` gives EIO.

The link is narrow for 70 s, and nothing is cut or killed. In the control it is narrow for 20 s.
"""
import os

from harness import Grid, error_of, expect, main


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        size = 4 << 20
        (grid.north / "f").write_bytes(bytes(size))
        grid.lab("link", "--mbit", "0.3")
        widening = grid.spawn("sh", "-c", f"sleep {70 if trigger else 20}; {twinfs} lab link --mbit 0 >/dev/null")  # a later child would close the files
        first, second = (os.open(mount / "f", os.O_RDWR) for mount in (grid.north, grid.south))
        data = os.urandom(size)
        assert os.write(first, data) == size
        errors = [error_of(lambda: os.pwrite(second, b"new", 0)), error_of(lambda: os.close(second))]
        widening.wait()
        errors.append(error_of(lambda: os.close(first)))
        expect(not any(errors), f"the second's write and close, and the first's close, gave {errors}")
        expect((grid.south / "f").read_bytes() == b"new" + data[3:], "the file lacks some of what was written")


main(story)
