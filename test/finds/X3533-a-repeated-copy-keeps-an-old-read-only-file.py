"""A `twinfs cp -r` that is run again never finishes, if a read-only file that it had copied has since been replaced or touched.

Git touches its read-only objects when it needs them again. The first run fails on a file that cannot be read, which is then mended.
In the control the object is writable.
"""
from a_support import Centre
from harness import Grid, expect, main


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        ada = Centre(grid).ada
        ada.run(f"mkdir work; echo 1 > work/object; chmod {444 if trigger else 644} work/object; echo 2 > work/shut; chmod 0 work/shut")
        assert ada.attempt("twinfs cp -r work copy").returncode == 1
        ada.run("chmod 644 work/shut; touch work/object")
        again = ada.attempt("twinfs cp -r work copy")
        expect(again.returncode == 0, f"the second run failed: {again.stderr.strip()}")


main(story)
