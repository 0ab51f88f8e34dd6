"""`trash restore` of a tree succeeds, and says nothing of the names that it left out because they were hard links.

In the control the tree has copies."""
from harness import expect, main
from u_support import desk


def story(twinfs: str, trigger: bool) -> None:
    with desk(twinfs) as ada:
        ada.grid.run("trash", "on", "/ada")
        ada.sh(f"mkdir run7; echo data > run7/result; {'ln' if trigger else 'cp'} run7/result run7/best; rm -r run7")
        done = ada.attempt("twinfs trash restore run7")
        names = ada.sh("ls run7").split()
        expect(done.returncode != 0 or names == ["best", "result"], f"the restore exited 0 with {done.stdout.strip()!r}, and the tree has only {names}")


main(story)
