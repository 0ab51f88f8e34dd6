"""One command that runs while the home directory is full ends the login for good, and nothing names the cause.

In the control the home directory has room."""
import subprocess
import time

from harness import Grid, error_of, expect, main
from login_support import LoginIssuer


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        home = grid.tmp / "home"
        home.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64k", "home", home], check=True)
        issuer = LoginIssuer(grid, lifetime=4)
        issuer.log_in(home)
        issuer.lifetime = 3600
        error_of(lambda: (home / "large").write_bytes(bytes(1 << 20 if trigger else 1)))
        while_full = grid.attempt("token")
        (home / "large").unlink()
        time.sleep(5)
        later = grid.attempt("ls", "/ada")
        expect(later.returncode == 0, f"`token` exited {while_full.returncode} and warned of {while_full.stderr!r}; with room again: {later.stderr.strip()}")


main(story)
