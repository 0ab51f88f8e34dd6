"""Just after a directory was made with write-behind, `versions rollback` on the mount's paths fails with "not authorized".

In the control the directory is strict."""
from harness import expect, main
from u_support import desk


def story(twinfs: str, trigger: bool) -> None:
    with desk(twinfs) as ada:
        ada.grid.run("versions", "on", "/ada")
        ada.sh("mkdir build" + ("; twinfs write-behind on build" if trigger else ""))
        before = ada.sh("echo 1 > build/f; date -u +%FT%T.%NZ")
        done = ada.attempt(f"mkdir -p build/a/b; sync build; twinfs versions rollback build --to {before}")
        expect(done.returncode == 0, done.stderr.strip())


main(story)
