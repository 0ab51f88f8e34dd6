"""While the issuer is silent, a command whose token is still good waits, fails, and blames the grid.

In the control the same token is given in BEARER_TOKEN, so that nothing tries to renew it."""
import json
import time

from harness import Grid, expect, main
from login_support import LoginIssuer


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        issuer = LoginIssuer(grid, lifetime=115)
        issuer.log_in(grid.tmp / "home")
        token = json.loads(next((grid.tmp / "home").rglob("login.json")).read_text())["token"]
        issuer.silent = True
        began = time.monotonic()
        done = grid.attempt("ls", "/ada", env=grid.env if trigger else {**grid.env, "BEARER_TOKEN": token})
        expect(done.returncode == 0, f"after {time.monotonic() - began:.0f} s of the token's 115: {done.stderr.strip()}")


main(story)
