"""Ranks fill alternate rows of one numpy.memmap, so that every page has several writers."""
import numpy

from job import expect, rank, ranks, run, world

SHAPE = (400, 75)


def values(version):
    return numpy.random.default_rng(version).random(SHAPE)


def fill_rows():
    if rank == 0:
        numpy.lib.format.open_memmap("rows.npy", "w+", float, SHAPE).flush()
    for version in range(3):  # over holes, and then over another rank's rows
        world.Barrier()
        rows, mine = numpy.load("rows.npy", mmap_mode="r+"), slice((rank + version) % ranks, None, ranks)
        rows[mine] = values(version)[mine]
        world.Barrier()  # every rank now has its own copy of every page
        rows.flush()
        del rows
        world.Barrier()
        expect(f"version {version}, read", (numpy.load("rows.npy") == values(version)).all())
        expect(f"version {version}, mapped", (numpy.load("rows.npy", mmap_mode="r") == values(version)).all())


run(fill_rows)
