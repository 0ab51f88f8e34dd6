"""If a fresh hot journal is removed, and its database some seconds later, a restore leaves the journal, and half a transaction shows.

In the control the pause comes before the removal.
"""
import contextlib
import sqlite3
import subprocess
import time

from harness import Grid, expect, main

CRASHES = """
import os, sqlite3
db = sqlite3.connect("db")
db.execute("create table t(v, padding)")
db.executemany("insert into t values(0, ?)", [("x" * 1000,)] * 500)
db.commit()
db.execute("pragma cache_size=10")
db.execute("update t set v=1")
os._exit(0)
"""


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        run = grid.north / "p/run"
        run.mkdir(parents=True)
        grid.run("quota", "set", "project", "/p", "--bytes", "1GiB")
        grid.run("trash", "on", "/p")
        (run / "notes").write_text("notes")
        subprocess.run(["python3", "-c", CRASHES], cwd=run, check=True)
        assert (run / "db-journal").exists()
        time.sleep(0 if trigger else 3)
        (run / "db-journal").unlink()
        time.sleep(3 if trigger else 0)
        (run / "db").unlink()
        done = grid.attempt("trash", "restore", "/p/run")
        with contextlib.closing(sqlite3.connect(run / "db")) as db:
            changed = db.execute("select sum(v) from t").fetchone()[0]
        expect(done.returncode or changed == 0, f"the restore succeeded, and {changed} of 500 rows have an update that was never committed")


main(story)
