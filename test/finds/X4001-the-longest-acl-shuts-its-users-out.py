"""`twinfs cp -a` keeps an ACL of 512 entries, but on a mount those whom it names get E2BIG. The control has 511."""
import os
import subprocess

from harness import Grid, error_of, expect, main


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        readers = ",".join(f"u:{2001 + i}:r" for i in range(508 if trigger else 507))
        (grid.tmp / "source").mkdir()
        copy = f"mount -t tmpfs none source; echo shared > source/f; chmod 600 source/f; setfacl -m {readers} source/f"
        done = subprocess.run(["unshare", "-m", "sh", "-ec", f"{copy}; {twinfs} cp -a --numeric-ids source/f twinfs:/f"], cwd=grid.tmp, env=grid.env, check=False)
        if done.returncode:
            assert trigger, "an ACL of 511 entries was refused"
            return
        os.seteuid(2001)
        try:
            error = error_of((grid.south / "f").read_text)
        finally:
            os.seteuid(0)
        expect(not error, f"a user whom the ACL lets read got {error}")


main(story)
