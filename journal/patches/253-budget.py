"""Prints what a small save costs each kind of process, in µs, and where its time goes, in ms.

    python3 253-budget.py TWINFS TWINFS-TEST own|shared:RATE:SECONDS...      # a rate of 0 is flat out
"""

import collections
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

twinfs, twinfs_test, *cases = sys.argv[1:]
ROLES = {"northgate-meta1": "primary", "meta": "followers", "store": "stores", "mount": "mounts"}


def micros(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")")[1].split()
    return (int(fields[11]) + int(fields[12])) * 1e4


def stages_of_slowest(report, share):
    wanted, saves, sums = share * sum(band["saves"] for band in report["bands"]), 0, collections.Counter()
    for band in reversed(report["bands"]):
        if saves < wanted:
            saves += band["saves"]
            sums.update(dict(zip(report["stages"], band["ns"], strict=True)))
    return {stage: round(ns / saves / 1e6, 1) for stage, ns in sums.items()}


def measure(grid, link, case):
    kind, rate, seconds = case.split(":")
    rate, seconds = int(rate), int(seconds)
    processes = json.loads(subprocess.check_output([twinfs, "lab", "--dir", grid, "ps", "--json"]))
    processes = processes["processes"] if isinstance(processes, dict) else processes
    roles = {p["pid"]: role for p in processes for part, role in reversed(ROLES.items()) if part in p["name"]} | {link: "link"}
    before = {pid: micros(pid) for pid in roles}
    on = [f"{grid}/mnt/{site}{n}" for site in ("northgate", "southmere") for n in ("", "-2")]
    metrics = ",".join(p["metrics"] for p in processes if p.get("mount_point") in on)
    flags = f"--workers=1024 --census --size=64KiB --settle=2s --own={kind == 'own'} --rate={rate} --files={rate * seconds or 900000}"
    mounts = ["--on", ",".join(on), "--from", f"{grid}/mnt/southmere-3,{grid}/mnt/northgate-3", "--metrics", metrics]
    load = subprocess.Popen([twinfs_test, "bench", "--json", f"--limit={seconds + (rate > 0)}s", *flags.split(), *mounts], stdout=subprocess.PIPE)
    time.sleep(seconds + 2.5)  # the saves have ended, and reading back has not begun
    spent = collections.Counter()
    for pid, role in (roles | {load.pid: "program"}).items():
        spent[role] += micros(pid) - before.get(pid, 0)
    result = json.loads(load.communicate()[0])
    saved = result["phases"][0]
    print(case, saved["per_s"], "a second;", result["ms"]["save"])
    print("  costs:", {role: round(total / saved["count"]) for role, total in spent.items()})
    print("  all:", stages_of_slowest(result["stages"], 1))
    print("  slowest 2%:", stages_of_slowest(result["stages"], 0.02))


with tempfile.TemporaryDirectory() as folder, Path(folder, "log").open("w") as log:
    up = subprocess.Popen([twinfs, "up", "--dir", folder + "/grid", "--mounts", "3"], stdout=log, stderr=log)
    try:
        while "\nready" not in Path(log.name).read_text() and up.poll() is None:
            time.sleep(1)
        for each in cases:
            measure(folder + "/grid", up.pid, each)
    finally:
        up.terminate()
        up.wait()
