"""A revocation meets a full disk, and is repeated as it advises. That succeeds, but no restore or forced promotion can then be made.
The control leaves room on the administrator's disk."""
import shutil

from full_support import mount_small_disk
from harness import Grid, error_of, expect, main
from q2_support import said


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        folder = grid.tmp / "admin"
        mount_small_disk(folder, 1)
        shutil.copytree(grid.dir / "credentials", folder / "credentials")
        for name in ("cluster.toml", "authority.pem"):
            shutil.copy(grid.dir / name, folder)
        there = ("--config", folder / "cluster.toml")
        for n in range(60):
            revoke = ("credential", "revoke", "--unlisted", "user/ada", f"{n + 1:x<40}".replace("x", "a"), *there)
            if grid.attempt(*revoke).returncode != 0:
                (folder / "filler").unlink()
                grid.run(*revoke)
            if n == 0 and trigger:
                assert error_of(lambda: (folder / "filler").write_bytes(bytes(1 << 20))) == "ENOSPC"
        assert not (folder / "filler").exists(), "no revocation met the full disk"
        signed = grid.attempt("credential", "sign-revocations", *there)
        expect(signed.returncode == 0, said(signed))


main(story)
