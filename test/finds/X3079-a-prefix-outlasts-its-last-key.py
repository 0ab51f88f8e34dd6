"""An S3 prefix stays listed for good if another user deletes its last key, and its name cannot be put.

In the control the user who put the key deletes it."""
from harness import Grid, expect, main
from w_support import S3, add_user


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        add_user(grid, "ada")
        ada = S3(grid, user="ada")
        ada.must("PUT", "/ada/out/part/key", b"1")
        (S3(grid) if trigger else ada).must("DELETE", "/ada/out/part/key")
        listed = b"<Prefix>out/</Prefix>" in ada.must("GET", "/ada?delimiter=%2F&list-type=2").body
        put = ada("PUT", "/ada/out", b"1")
        expect(put.ok and not listed, f"a prefix with no keys is listed: {listed}; a PUT of its name got {put.status}")


main(story)
