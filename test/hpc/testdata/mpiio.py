"""MPI-IO, used only in ways whose results the MPI standard defines."""
import itertools
import os

import numpy
from mpi4py import MPI

from job import expect, rank, ranks, run, world

BLOCK = 47008  # so that ranks share pages
neighbour = (rank + 1) % ranks  # at the other site
versions = itertools.count(1)


def block(owner, version, size=BLOCK):
    return numpy.random.default_rng([owner, version]).bytes(size)


def whole(version):
    return b"".join(block(owner, version) for owner in range(ranks))


def expect_file(what, name, contents):
    """Reads a closed file on every mount, without MPI."""
    world.Barrier()
    with open(name, "rb") as f:
        expect(what, f.read() == contents)
    world.Barrier()


def leave(name, contents):
    if rank == ranks - 1:
        with open(name, "wb") as f:
            f.write(contents)
    world.Barrier()


def sync_barrier_sync(f):
    f.Sync()
    world.Barrier()
    f.Sync()


def read(f, offset, size):
    data = bytearray(size)
    f.Read_at(offset, data)
    return data


def refused(name, mode):
    try:
        MPI.File.Open(world, name, mode).Close()
    except MPI.Exception:
        return True
    return False


def every_open_mode():
    extras = (0, MPI.MODE_EXCL, MPI.MODE_UNIQUE_OPEN, MPI.MODE_APPEND)
    for access, extra in itertools.product((MPI.MODE_WRONLY, MPI.MODE_RDWR), extras):
        name, version = f"mode-{access}-{extra}", next(versions)
        f = MPI.File.Open(world, name, MPI.MODE_CREATE | access | extra)
        f.Write_at(rank * BLOCK, block(rank, version))
        f.Close()
        expect_file(f"a new file, {name}", name, whole(version))

    for mode in (MPI.MODE_WRONLY, MPI.MODE_RDWR, MPI.MODE_WRONLY | MPI.MODE_CREATE, MPI.MODE_RDWR | MPI.MODE_CREATE):
        version = next(versions)
        f = MPI.File.Open(world, name, mode)
        f.Write_at_all(rank * BLOCK, block(rank, version))
        f.Close()
        expect_file(f"an old file, mode {mode}", name, whole(version))

    f = MPI.File.Open(world, name, MPI.MODE_RDONLY)
    expect("MODE_RDONLY", read(f, neighbour * BLOCK, BLOCK) == block(neighbour, version))
    f.Close()
    f = MPI.File.Open(world, name, MPI.MODE_RDWR | MPI.MODE_APPEND)
    expect("MODE_APPEND starts at the end", f.Get_position() == ranks * BLOCK)
    f.Close()

    expect("MODE_EXCL on an old file", refused(name, MPI.MODE_CREATE | MPI.MODE_EXCL | MPI.MODE_WRONLY))
    expect("a missing file", refused("missing", MPI.MODE_RDONLY))
    f = MPI.File.Open(world, "brief", MPI.MODE_CREATE | MPI.MODE_RDWR | MPI.MODE_DELETE_ON_CLOSE)
    f.Write_at(rank * BLOCK, block(rank, version))
    f.Close()
    world.Barrier()
    expect("MODE_DELETE_ON_CLOSE", not os.path.exists("brief"))


def set_size():
    for size in (0, 1000, ranks * BLOCK + 5000):
        version = next(versions)
        leave("sized", b"\xff" * (ranks * BLOCK + 1000))
        f = MPI.File.Open(world, "sized", MPI.MODE_RDWR)
        f.Set_size(size)
        expect(f"the size after set_size({size})", f.Get_size() == size)
        world.Barrier()
        f.Write_at(rank * BLOCK, block(rank, version))
        f.Close()
        tail = b"\xff" * 1000 + bytes(4000) if size > ranks * BLOCK else b""
        expect_file(f"writes after set_size({size})", "sized", whole(version) + tail)


def exchange_through_an_open_file():
    f = MPI.File.Open(world, "exchange", MPI.MODE_CREATE | MPI.MODE_RDWR)
    for turn, write in enumerate((f.Write_at, f.Write_at_all) * 2):
        version = next(versions)
        write((rank + turn) % ranks * BLOCK, block((rank + turn) % ranks, version))
        sync_barrier_sync(f)
        expect("a read after sync, barrier, sync", read(f, 0, ranks * BLOCK) == whole(version))
        expect("the size after sync, barrier, sync", f.Get_size() == ranks * BLOCK)
        sync_barrier_sync(f)
    f.Close()


def interleaved_records():
    """Collective calls gather these; independent ones rewrite the gaps under a lock."""
    size, count = 100, 50
    every_nth = MPI.BYTE.Create_vector(count, size, size * ranks).Commit()
    for collective in (True, False):
        version = next(versions)
        f = MPI.File.Open(world, "interleaved", MPI.MODE_CREATE | MPI.MODE_RDWR)
        f.Set_view(rank * size, MPI.BYTE, every_nth)
        (f.Write_all if collective else f.Write)(block(rank, version, size * count))
        sync_barrier_sync(f)
        f.Set_view(neighbour * size, MPI.BYTE, every_nth)
        data = bytearray(size * count)
        (f.Read_all if collective else f.Read)(data)
        expect(f"interleaved reads, collective={collective}", data == block(neighbour, version, size * count))
        f.Close()
        blocks = [block(owner, version, size * count) for owner in range(ranks)]
        expect_file(f"interleaved writes, collective={collective}", "interleaved",
                    b"".join(b[i * size:(i + 1) * size] for i in range(count) for b in blocks))


def shared_pointer():
    version = next(versions)
    f = MPI.File.Open(world, "ordered", MPI.MODE_CREATE | MPI.MODE_WRONLY | MPI.MODE_SEQUENTIAL)
    f.Write_ordered(block(rank, version))
    f.Close()
    expect_file("write_ordered", "ordered", whole(version))

    f = MPI.File.Open(world, "log", MPI.MODE_CREATE | MPI.MODE_WRONLY)
    for line in range(3):
        f.Write_shared(b"%d %d\n" % (rank, line))
    f.Close()
    world.Barrier()
    with open("log", "rb") as log:
        expect("write_shared", sorted(log) == [b"%d %d\n" % (r, line) for r in range(ranks) for line in range(3)])


run(every_open_mode, set_size, exchange_through_an_open_file, interleaved_records, shared_pointer)
