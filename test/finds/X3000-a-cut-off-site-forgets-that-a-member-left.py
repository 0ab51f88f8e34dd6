#!/usr/bin/python3
"""A user who was taken out of a group on a two-site grid reads the group's file again, once his site is cut off in its catch-up."""
import os
import subprocess
import time

from harness import Grid, expect, main, wait_for


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs, "--set", "grace=2s") as grid:
        def await_mode(mode: str) -> None:
            wait_for(f"{mode} grid", 60, lambda: grid.status().get("mode") == mode)

        grid.run("user", "add", "bob")
        grid.run("group", "add", "team", "--gid", 7000)
        grid.run("group", "add-member", "team", "bob")
        grid.run("credential", "issue", "user/bob", "--out", grid.tmp / "bob.pem")
        mount = grid.add_mount("bob", "--site", "southmere", "--credential", grid.tmp / "bob.pem")

        def replace(data: bytes) -> None:
            file = grid.north / "patients"
            file.unlink(missing_ok=True)
            file.write_bytes(data)
            os.chown(file, 0, 7000)
            file.chmod(0o640)

        def bob_reads() -> subprocess.CompletedProcess[str]:
            return subprocess.run(["head", "-c", "99", mount / "patients"], capture_output=True, text=True, timeout=60, check=False)

        replace(b"only for the team")
        time.sleep(35)  # A newer file would stay in the safety net, and so keep its inode.
        grid.lab("cut", "northgate", "southmere")
        await_mode("single-site")
        replace(os.urandom(64 << 20))
        grid.lab("link", "--mbit", 4 if trigger else 0)  # In the control, the new contents arrive before the second cut.
        grid.lab("heal")
        await_mode("two-site")
        time.sleep(20)  # The replaced inode is reclaimed.
        grid.run("group", "remove-member", "team", "bob")
        assert grid.status()["mode"] == "two-site"
        assert "Permission denied" in bob_reads().stderr

        grid.lab("cut", "northgate", "southmere")
        time.sleep(5)
        read = bob_reads()
        command = grid.attempt("cat", "/patients", "--site", "southmere", "--credential", grid.tmp / "bob.pem")
        expect(not read.stdout and not command.stdout, f"bob had been refused the file, and after the cut his mount gave {read.stdout!r} and `twinfs cat` {command.stdout!r}")
        assert "Permission denied" in read.stderr, read.stderr


main(story)
