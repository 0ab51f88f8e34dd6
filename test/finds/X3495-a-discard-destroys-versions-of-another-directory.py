"""`versions discard DIR` destroys all the earlier versions of a file elsewhere, if that was once moved into DIR and back.

In the control the file is moved through a third directory."""
from harness import expect, main
from u_support import desk


def story(twinfs: str, trigger: bool) -> None:
    with desk(twinfs) as ada:
        ada.grid.run("versions", "on", "/ada")
        ada.sh("mkdir thesis scratch other; for draft in 1 2 3; do echo $draft > thesis/text; done")
        through = "scratch" if trigger else "other"
        ada.sh(f"mv thesis/text {through}; mv {through}/text thesis")
        drafts = "cat thesis/.twinfs-versions/text@*"
        before = ada.sh(drafts).split()
        assert before[:2] == ["1", "2"]
        ada.sh("twinfs versions discard scratch")
        after = ada.attempt(drafts).stdout.split()
        expect(after == before, f"thesis/text had the versions {before}, and after a discard of the empty directory scratch it has {after}")


main(story)
