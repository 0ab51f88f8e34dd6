"""`twinfs logout` succeeds while another program renews the login, and the user is then logged in again.

In the control the renewal has ended before the logout."""
import subprocess

from harness import Grid, expect, main
from login_support import LoginIssuer


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        issuer = LoginIssuer(grid, lifetime=60)
        issuer.log_in(grid.tmp / "home")
        issuer.lifetime, issuer.delay = 3600, 1
        other = grid.spawn(twinfs, "ls", "/ada", stdout=subprocess.DEVNULL)
        assert issuer.renewing.wait(30), "the command did not renew its login"
        if not trigger:
            other.wait()
        grid.run("logout")
        other.wait()
        expect(grid.attempt("token").returncode != 0, f"after the logout, commands act as {grid.run('whoami').strip()}")


main(story)
