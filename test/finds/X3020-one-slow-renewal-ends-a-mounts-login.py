"""One renewal that the issuer answers in 6 s ends a mount's login for good, and its job loses what it wrote.

In the control that renewal takes 3 s."""
import os
import time

from harness import Grid, error_of, expect, main
from login_support import LoginIssuer


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        issuer = LoginIssuer(grid, lifetime=6)
        issuer.log_in(grid.tmp / "home")
        result = os.open(grid.add_mount("ada", "--site", "northgate") / "ada/result", os.O_CREAT | os.O_WRONLY)
        os.fsync(result)
        issuer.renewing.clear()
        issuer.lifetime, issuer.delay = 3600, 6 if trigger else 3
        assert issuer.renewing.wait(30), "the mount did not renew its login"
        time.sleep(1)
        issuer.delay = 0
        time.sleep(6)
        written = error_of(lambda: os.write(result, b"42"))
        error = error_of(lambda: os.close(result)) or written
        command = grid.attempt("cat", "/ada/result")
        expect(not error and command.stdout == "42", f"the job's save gave {error}, and a command says: {command.stderr.strip()}")


main(story)
