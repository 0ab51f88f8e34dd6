"""What the Python jobs share. Each rank's working directory is on a mount of its own."""
import faulthandler
import sys
import traceback

from mpi4py import MPI

world = MPI.COMM_WORLD
rank, ranks = world.rank, world.size
_wrong = []


def expect(what, holds):
    """Notes a wrong answer and goes on, so that no rank misses a collective call."""
    if not holds:
        _wrong.append(what)
        print(f"rank {rank}: wrong: {what}", flush=True)


def run(*parts):
    for part in parts:
        faulthandler.dump_traceback_later(60, exit=True)  # so that a hang says where it is
        try:
            part()
        except BaseException:
            traceback.print_exc()
            world.Abort(1)
        world.Barrier()
    sys.exit(bool(_wrong))
