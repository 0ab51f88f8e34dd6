"""A write to a file waits for a minute, if a mount whose credential was revoked has unsaved writes to it.

In the control that mount is killed too.
"""
import subprocess

from harness import Grid, expect, main
from w_support import add_user

JOB = "import os, sys; os.write(os.open(sys.argv[1], os.O_WRONLY), b'hers'); input('written\\n')"


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        add_user(grid, "ada")
        hers = grid.add_mount("ada", "--site", "northgate", "--credential", "ada") / "ada/notes"
        mount = grid.children[-1]
        hers.write_text("first")
        job = grid.spawn("python3", "-c", JOB, hers, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert job.stdout and job.stdout.readline()
        grid.run("credential", "revoke", "user/ada")
        if not trigger:
            mount.kill()
        writer = grid.spawn("sh", "-c", f"echo next > {grid.south}/ada/notes")
        try:
            assert writer.wait(20) == 0
        except subprocess.TimeoutExpired:
            expect(False, "another mount's write is still waiting after 20 s")
        finally:
            mount.kill()


main(story)
