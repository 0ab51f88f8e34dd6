"""`trash restore` of a tree that was removed just after a commit leaves out SQLite's log, and so the commit, and exits 0.

In the control the tree is removed three seconds after the commit."""
import sqlite3
import subprocess
import sys
import time

from harness import Grid, expect, main

JOB = """import os, sqlite3, sys
db = sqlite3.connect(sys.argv[1])
db.executescript("insert into t values (1)")
os._exit(0)
"""


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        tree = grid.north / "p" / "run"
        tree.mkdir(parents=True)
        grid.run("trash", "on", "/p")
        db = sqlite3.connect(grid.tmp / "db")
        db.executescript("pragma journal_mode=wal; create table t(x)")
        db.close()
        (tree / "db").write_bytes((grid.tmp / "db").read_bytes())
        subprocess.run([sys.executable, "-c", JOB, tree / "db"], check=True)
        time.sleep(0 if trigger else 3)
        subprocess.run(["rm", "-r", tree / "db-wal", tree], check=True)
        done = grid.attempt("trash", "restore", "/p/run")
        db = sqlite3.connect(tree / "db")
        rows = db.execute("select x from t").fetchall()
        db.close()
        expect(rows or done.returncode, "the restore exited 0, and the committed row is missing")


main(story)
