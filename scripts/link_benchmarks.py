#!/usr/bin/env python3
"""Runs the rows of "The link" in docs/benchmarks.md, each on a new grid, and prints a line for each.

usage: scripts/link_benchmarks.py TWINFS [ROW,MBIT,LOSS[,unpaced]...]

For example, `storm,500,0.1` is the storm at 500 Mbit/s with 0.1% loss. Run it as root, so
that there can be several users. Set TMPDIR to choose the disk, and PLOTS to a folder that
is to get each run's plot and series.
"""

import contextlib
import json
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import threading
import time

BACKLOG_FILE = 128 << 10


class Grid:
    """A grid from `twinfs up`."""

    def __init__(self, twinfs, folder, mbit):
        self.command, self.mbit = [twinfs, "--config", f"{folder}/cluster.toml"], mbit
        self.destroy_near_site = " ".join(self.command + ["lab wipe northgate northgate-mount northgate-mount2"])
        self.plot = []

    def bench(self, *words):
        return json.loads(subprocess.check_output([self.command[0] + "-test", *self.command[1:], "bench", *words, "--json", "--keep", *self.plot], stderr=subprocess.PIPE))


@contextlib.contextmanager
def grid(twinfs, mbit, loss, paced):
    folder = tempfile.mkdtemp()
    os.chmod(folder, 0o755)
    flags = ["--dir", folder, "--mounts", "2", "--mbit", str(mbit), "--loss", loss, "--set", f"pace={str(paced).lower()}"]
    up = subprocess.Popen([twinfs, "up", *flags], stdout=subprocess.PIPE, text=True)
    try:
        next(line for line in up.stdout if line.startswith("ready"))
        time.sleep(1)
        yield Grid(twinfs, folder, mbit)
    finally:
        up.terminate()
        up.communicate()
        shutil.rmtree(folder)


def storm(g):
    return g.bench("storm", "--bystander=100", "--limit=5s")


def uncapped(g):
    return g.bench("storm", "--workers=8", "--limit=5s")


def destroyed(g):
    return g.bench("storm", "--limit=12s", "--destage=5s", "--at-peak", g.destroy_near_site)


def rivals(g):
    return g.bench("storm", "--rivals=2", "--size=8MiB", "--limit=10s")


def million(g, *flags):
    return g.bench("catchup", "--files=1000000", "--workers=256", "--dirs=1024", *flags)


def half_the_link(g):
    return f"--live-mbit={g.mbit / 2}", "--live-size=256KiB"


def million_live(g):
    return million(g, *half_the_link(g))


def backlog(g, seconds):
    """Returns the flags for files that would fill the link for so long."""
    return f"--size={BACKLOG_FILE}", f"--files={int(g.mbit * seconds * 1e6 / 8 / BACKLOG_FILE)}"


def catch_up(g):
    return g.bench("catchup", *backlog(g, 6))


def live(g):
    return g.bench("catchup", *backlog(g, 6), *half_the_link(g))


def share(g):
    """Changes repair's share while saves want the whole link, and notes what it gets, in percent."""

    def repair_mbit():
        report = json.loads(subprocess.run([*g.command, "status", "--json"], capture_output=True).stdout)
        shares = [s for d in report["link"]["directions"] for s in d["shares"]]
        return sum(s["bytes_per_s"] for s in shares if s["class"] == "repair") * 8e-6

    def steer():
        while not repair_mbit():
            time.sleep(0.2)
        for percent in 10, 50, 90, 10:
            subprocess.run([*g.command, "link", f"--repair-percent={percent}"], check=True, capture_output=True)
            time.sleep(1)
            samples = []
            for _ in range(6):
                time.sleep(0.5)
                samples.append(repair_mbit())
            figures.append({"name": f"set to {percent}", "value": round(100 * statistics.mean(samples) / g.mbit)})
        subprocess.run([*g.command, "link", "--repair-percent=99"], check=True, capture_output=True)

    figures = []
    threading.Thread(target=steer, daemon=True).start()
    course = g.bench("catchup", *backlog(g, 10), f"--live-mbit={2 * g.mbit}", "--live-size=4MiB")
    course["figures"] += figures
    return course


def run(twinfs, spec):
    row, mbit, loss, *unpaced = spec.split(",")
    with grid(twinfs, int(mbit), loss, not unpaced) as g:
        stem = os.environ.get("PLOTS") and f"{os.environ['PLOTS']}/{spec}-{int(time.time())}"
        g.plot = ["--plot", stem + ".svg"] if stem else []
        course = ROWS[row](g)
    if stem:
        with open(stem + ".json", "w") as f:
            json.dump(course, f)
    return course


ROWS = {row.__name__: row for row in (storm, uncapped, destroyed, rivals, million, million_live, catch_up, live, share)}
STANDARD = [f"{row},{mbit},{loss}" for row in ("storm", "live") for mbit in (500, 2000) for loss in (0, 0.1, 1)]
STANDARD += ["destroyed,1000,0", "rivals,1000,0", "catch_up,2000,0", "million,2000,0", "million_live,2000,0", "share,1000,0", "uncapped,0,0"]


def main(twinfs, *specs):
    for spec in specs or STANDARD:
        figures = run(os.path.abspath(twinfs), spec)["figures"]
        print(spec, " | ".join(f"{f['name']} {f['value']:g}" for f in figures), flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
