"""After a directory is renamed, `snapshot restore` fills a project that was over half full, and fails.

In the control the directory is left as it is."""
from harness import Grid, expect, main


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        top = grid.north / "p"
        (top / "data").mkdir(parents=True)
        grid.run("quota", "set", "project", "/p", "--bytes", "10MiB")
        for i in range(8):
            (top / "data" / str(i)).write_bytes(b"x" * (1 << 20))
        grid.run("snapshot", "create", "/p", "s")
        if trigger:
            (top / "data").rename(top / "renamed")
        done = grid.attempt("snapshot", "restore", "/p", "--from", "s")
        back = len(list((top / "data").iterdir()))
        saved = grid.attempt("cp", "-", "twinfs:/p/note", input="x").returncode == 0
        expect(back == 8 and saved, f"the restore exited {done.returncode} with {back} of 8 files; one more byte can be saved: {saved}")


main(story)
