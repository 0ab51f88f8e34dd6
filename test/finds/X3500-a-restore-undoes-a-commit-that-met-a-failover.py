"""`trash restore DIR` undoes the last commit of a live SQLite database there, if a failover held up the end of that commit.

Many jobs commit until a site dies, so that some are about to delete their journals. In the control they end before it dies."""
import contextlib
import pathlib
import random
import sqlite3
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

from harness import Grid, expect, main


def job(path: pathlib.Path, stop: threading.Event) -> int:
    """Returns how many rows it has committed."""
    rows = 0
    time.sleep(random.random())
    with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as db:
        db.execute("create table t(a)")
        while rows == 0 or not stop.is_set():
            db.execute("insert into t values(1)")
            rows += 1
    return rows


def count(path: pathlib.Path) -> int:
    with contextlib.closing(sqlite3.connect(path)) as db:
        return db.execute("select count(*) from t").fetchone()[0]


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs, "--rtt", "40ms") as grid, ThreadPoolExecutor(48) as pool:
        top, stop = grid.south / "lab", threading.Event()
        top.mkdir()
        grid.run("quota", "set", "project", "/lab", "--bytes", "1GiB")
        grid.run("trash", "on", "/lab")
        (top / "notes").write_text("notes")
        paths = [top / f"db{i}" for i in range(48)]
        jobs = [pool.submit(job, path, stop) for path in paths]
        try:
            time.sleep(3)
            if not trigger:
                stop.set()
                wait(jobs)
            grid.lab("kill", "northgate")
        finally:
            stop.set()
        committed = [one.result() for one in jobs]
        assert list(pool.map(count, paths)) == committed
        (top / "notes").unlink()
        grid.run("trash", "restore", "/lab", "--site", "southmere")
        short = [path.name for path, rows, now in zip(paths, committed, pool.map(count, paths), strict=True) if now != rows]
        expect(not short, f"after a restore of another file, these databases lack their last commit: {' '.join(short)}")


main(story)
