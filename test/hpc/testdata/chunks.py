"""Ranks write one zarr array: first chunks of their own, and then shared ones, under zarr's locks."""
import numpy
import zarr

from job import expect, rank, ranks, run, world

SHAPE = (16 * ranks, 200)


def values(version):
    return numpy.random.default_rng(version).random(SHAPE)


def create(rows_in_chunk):
    if rank == 0:
        zarr.open("array", "w", shape=SHAPE, chunks=(rows_in_chunk, 100), dtype=float, dimension_separator="/")
    world.Barrier()


def write_and_check(version, **options):
    mine = slice(16 * rank, 16 * (rank + 1))
    zarr.open("array", "r+", **options)[mine] = values(version)[mine]
    world.Barrier()
    expect(f"version {version}", (zarr.open("array", "r")[:] == values(version)).all())
    world.Barrier()


def own_chunks():
    create(8)
    write_and_check(1)
    write_and_check(2)


def shared_chunks():
    create(40)
    write_and_check(3, synchronizer=zarr.ProcessSynchronizer("locks"))


run(own_chunks, shared_chunks)
