"""After `user sync --map-only --exclude NAME`, a newcomer who is given that leaver's uid at the centre has the leaver's files.

The newcomer has no account on the grid. In the control the timer has no --exclude."""
import subprocess

from harness import Grid, expect, main


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        passwd, group = grid.tmp / "passwd", grid.tmp / "group"
        group.write_text("staff:x:2000:\n")
        grid.run("centre", "add", "harwell")
        for name in "ada", "bob":
            grid.run("user", "add", name, "--home", f"/{name}")

        def sync(*flags: str, **uids: int) -> None:
            passwd.write_text("".join(f"{name}:x:{uid}:2000::/home/{name}:/bin/bash\n" for name, uid in uids.items()))
            grid.run("user", "sync", "harwell", "--passwd", passwd, "--group", group, "--centre", "harwell", "--map-only", *flags)

        def as_2002(script: str) -> str:
            return subprocess.run(["sh", "-c", script], user=2002, group=2000, extra_groups=[], cwd="/", capture_output=True, text=True, check=False).stdout

        sync(ada=2001, bob=2002)
        grid.run("credential", "issue", "centre/harwell")
        diary = grid.add_mount("shared", "--site", "northgate", "--credential", "harwell") / "bob/diary"
        assert as_2002(f"umask 077; echo secret > {diary}; cat {diary}") == "secret\n"
        flags = ("--exclude", "bob") if trigger else ()
        sync(*flags, ada=2001)
        sync(*flags, ada=2001, eve=2002)
        expect(not as_2002(f"sleep 2; cat {diary}"), "two runs after bob left, and one after his uid went to eve, she reads his file of mode 600")


main(story)
