"""A project's owner can no longer restore a member's file that was renamed, or takes it from him by restoring it.

In the control the files are overwritten where they lie."""
from harness import Grid, expect, main
from w_support import add_user


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        for user in "ada", "bob":
            add_user(grid, user)
        top = grid.north / "ada"
        top.chmod(0o777)
        grid.run("mkdir", "/ada/his", "--credential", "bob")
        names = "shared", "his/file"
        for name in names:
            grid.run("cp", "-", f"twinfs:/ada/{name}", "--credential", "bob", input="good")
        bob = (top / "shared").stat().st_uid
        grid.run("snapshot", "create", "/ada", "s", "--credential", "ada")
        for name in names:
            if trigger:  # as an editor that keeps a backup does
                grid.run("mv", f"/ada/{name}", f"/ada/{name}~", "--credential", "bob")
            grid.run("cp", "-", f"twinfs:/ada/{name}", "--credential", "bob", input="bad")
        done = grid.attempt("snapshot", "restore", "/ada", "--from", "s", "--credential", "ada")
        now = {name: ((top / name).read_text(), (top / name).stat().st_uid) for name in names}
        expect(set(now.values()) == {("good", bob)}, f"the restore exited {done.returncode}, and the files of user {bob} are {now}")


main(story)
