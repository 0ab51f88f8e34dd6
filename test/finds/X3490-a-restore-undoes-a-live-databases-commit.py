"""`trash restore DIR` undoes the last commit of a live SQLite database there, if an earlier database of that name is in the trash.

A job deletes its database and builds it again. Later its user deletes another file by mistake, and restores the directory.
In the control the job runs only once."""
from harness import expect, main
from u_support import desk


def story(twinfs: str, trigger: bool) -> None:
    with desk(twinfs) as ada:
        ada.grid.run("trash", "on", "/ada")
        ada.sh("mkdir run7; echo notes > run7/notes")
        for _ in range(2 if trigger else 1):
            ada.sh("rm -f run7/db; sqlite3 run7/db 'create table t(a); insert into t select value from generate_series(1, 1000)'")
        count = "sqlite3 run7/db 'select count(*) from t'"
        assert ada.sh(count) == "1000"
        ada.sh("sleep 3; rm run7/notes")
        said = ada.sh("twinfs trash restore run7")
        names, rows = ada.sh("ls run7").split(), ada.sh(count)
        expect(rows == "1000", f"the restore said {said!r} and left {names}; the table, which was never deleted, has {rows} of its 1000 rows")


main(story)
