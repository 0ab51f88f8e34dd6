"""Each rank in turn opens an HDF5 file that one at the other site has just closed, with HDF5's locking on."""
import h5py

from job import expect, rank, ranks, run, world

TURNS = 24


def hand_over():
    for turn in range(TURNS):
        if turn % ranks == rank:
            with h5py.File("results.h5", "r+" if turn else "w") as f:
                expect(f"turn {turn}", sorted(map(int, f)) == list(range(turn)))
                f[str(turn)] = [turn] * 1000
        world.Barrier()
    with h5py.File("results.h5", "r") as f:
        expect("the results", all((f[str(turn)][:] == turn).all() for turn in range(TURNS)))


def a_writer_keeps_others_out():
    writer = h5py.File("results.h5", "r+") if rank == 0 else None
    world.Barrier()
    try:
        if rank != 0:
            h5py.File("results.h5", "r").close()
            expect("an open while another rank writes", False)
    except BlockingIOError:
        pass
    world.Barrier()
    if writer:
        writer.close()


run(hand_over, a_writer_keeps_others_out)
