"""`twinfs cp` of a file that has unsaved writes on its mount succeeds with a mixture of two saves, which the file never held.

A job writes its state in place, from start to end, and closes it. The copy begins just before one such close, and the job saves again
while the copy waits for its pipe. In the control the copy begins just after that close.
"""
import os
import subprocess

from harness import Grid, expect, main

SIZE = 6 << 20
JOB = f"""
import os, sys
for letter in b"B", b"C":
    fd = os.open(sys.argv[1], os.O_WRONLY)
    os.write(fd, letter * {SIZE})
    input("written\\n")
    os.close(fd)
    input("closed\\n")
"""


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        state = grid.north / "state"
        state.write_bytes(b"A" * SIZE)
        job = grid.spawn("python3", "-c", JOB, state, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        assert job.stdin and job.stdout
        job.stdout.readline()
        if not trigger:
            job.stdin.write(b"\n")
            job.stdout.readline()
        copy = grid.spawn(twinfs, "cp", state, "-", stdout=subprocess.PIPE)
        assert copy.stdout
        got = os.read(copy.stdout.fileno(), 1)
        job.communicate(b"\n" * 4)
        assert job.returncode == 0
        got += copy.stdout.read()
        counts = {letter: got.count(letter.encode()) for letter in "ABC"}
        expect(copy.wait() != 0 or SIZE in counts.values(), f"the copy succeeded, starts with {got[:1]!r}, ends with {got[-1:]!r}, and has {counts}")


main(story)
