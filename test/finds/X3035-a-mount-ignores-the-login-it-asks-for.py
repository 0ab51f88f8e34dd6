"""After a user's tokens are revoked, her mount says to log in again, and then goes on refusing every call.

In the control a new mount uses the new login."""
import time

from harness import Grid, error_of, expect, main
from login_support import LoginIssuer


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        issuer = LoginIssuer(grid, lifetime=3600)
        issuer.log_in(grid.tmp / "home")
        file = grid.add_mount("ada", "--site", "northgate") / "ada/result"
        file.write_text("42")
        time.sleep(2)  # the issuer dates its tokens a second ahead
        grid.run("credential", "revoke", "user/ada", "--credential", "admin")
        assert error_of(file.read_text) == "EACCES"
        issuer.log_in(grid.tmp / "home")
        assert grid.run("cat", "/ada/result") == "42"
        if not trigger:
            file = grid.add_mount("again", "--site", "northgate") / "ada/result"
        deadline = time.monotonic() + 12
        while (error := error_of(file.read_text)) and time.monotonic() < deadline:
            time.sleep(0.5)
        expect(not error, f"12 s after the new login, commands work and the mount gives {error}")


main(story)
