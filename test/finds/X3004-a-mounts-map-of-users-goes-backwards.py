#!/usr/bin/python3
"""After a cut, a centre's mount goes back to an old map of users, so one user reads and deletes another's private files on the healed grid."""
import subprocess
import time

from harness import Grid, expect, main, wait_for


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs, "--centres", "1", "--mounts", "0") as grid:
        for command in "centre add harwell", "user add ada --home /ada --scratch", "user add bob", "centre map harwell ada 7001":
            grid.run(*command.split())
        grid.run("credential", "issue", "centre/harwell", "--out", grid.tmp / "harwell.pem")
        home = grid.add_mount("harwell", "--site", "northgate", "--lab-place", "centre", "--credential", grid.tmp / "harwell.pem") / "ada"

        def as_user(uid: int, script: str) -> subprocess.CompletedProcess[str]:
            return subprocess.run(["sh", "-c", script], user=uid, group=uid, extra_groups=[], cwd="/", capture_output=True, text=True, timeout=60, check=False)

        grid.lab("cut", "northgate", "southmere")
        wait_for("single-site grid", 30, lambda: grid.status().get("mode") == "single-site")
        for command in "centre unmap harwell ada", "centre map harwell ada 7002", "centre map harwell bob 7001":
            grid.run(*command.split(), "--site", "northgate")
        wait_for("new map", 15, lambda: home.stat().st_uid == 7002)
        assert as_user(7002, f"umask 77; echo private >{home}/diary").returncode == 0
        assert "Permission denied" in as_user(7001, f"cat {home}/diary").stderr

        if trigger:  # The mount asks for the map every 10 s.
            grid.lab("cut", "northgate", "centre")
        time.sleep(11)
        grid.lab("heal")
        wait_for("two-site grid", 30, lambda: grid.status().get("mode") == "two-site")
        time.sleep(1)
        bob = as_user(7001, f"cat {home}/diary; rm -f {home}/diary")
        kept = grid.attempt("cat", "/ada/diary").returncode == 0
        expect(not bob.stdout and kept, f"on the two-site grid, bob read {bob.stdout!r} in ada's home, and {'left' if kept else 'deleted'} the file")


main(story)
