#!/usr/bin/python3 -B
"""Checks what 0.5.0 added to the promises, on real processes under load and faults. Run it as root, with a TMPDIR that all users may enter.

It exits with 0 if all held, 1 for a loss or a wrong answer, 2 if it could not be done, and 3 if there were only errors or flags that no fault allows.
"""

import argparse
import concurrent.futures
import contextlib
import json
import os
import pathlib
import random
import shutil
import signal
import subprocess
import sys
import tempfile

sys.path.append(str(pathlib.Path(__file__).resolve().parents[3] / "test/audit"))

import aimed
import faults
import judge
from episodes import EPISODES
from grid import (
    NORTH,
    SERVERS,
    SITES,
    SOUTH,
    Child,
    Grid,
    Trouble,
    end_with_parent,
    metas,
    now,
    sleep,
    stores,
    watch_host,
)
from roles import RANKS, RECORD, RECORDS, USERS, Client, Stop, contents, digest

CENTRE = {"centre-a": ["--site", NORTH], "centre-b": ["--site", SOUTH, "--kernel-cache", "--cache-memory", "24MiB"]}
A, B = CENTRE
N, S, BEHIND = NORTH + "-mount", SOUTH + "-mount", SOUTH + "-behind"
MOUNTS = (A, B, N, S)
OTHER_DOORS = (NORTH + "-gateway", SOUTH + "-s3", SOUTH + "-cli")
PUBLISHED = [f"published/{door}" for door in (*MOUNTS, BEHIND, *OTHER_DOORS)]
LARGE = ["large/centre", "large/site", "copied/centre", "copied/site"]
CACHED = [f"cached/{top}/{kind}" for kind in ("mode", "xattr", "listing", "name", "deep/er/file") for top in ("one", "two")]
FROZEN = ["frozen/tree/lib/file", "frozen/tree/listing", "frozen/tree/probe"]
SNAPSHOTS = ["project/.twinfs-snapshots/one/lib/file", "project/.twinfs-snapshots/two/lib/file", "project/lib/file"]
PINNED = ["pinned/0", "pinned/1", "pinned/2"]
RANKED = [f"ranks/{rank}" for rank in range(RANKS)]
SHARED = "shared/tree/sub/file"
COLD = {"read": (*MOUNTS, *OTHER_DOORS), "unread": ("0", "1", "2")}

# A door, a user, a role and its arguments.
CAST = [
    *((door, "ada" if door in (*MOUNTS, BEHIND) else "root", "publisher", f"published/{door}") for door in (*MOUNTS, BEHIND, *OTHER_DOORS)),
    *((door, "ada", role) for door in MOUNTS for role in ("job", "follower", "logger")),
    *((door, "ada", "reader", 0.06, *CACHED) for door in MOUNTS),
    *((door, "ada", "reader", 0.08, *PUBLISHED, "container/file", *FROZEN, *SNAPSHOTS) for door in MOUNTS),
    *((door, "ada", "reader", 0.5, *RANKED) for door in MOUNTS),
    *((door, "ada", "reader", 2, "patched/file", *LARGE) for door in MOUNTS),
    *((door, "root", "reader", 0.5, *PUBLISHED, "cached/one/deep/er/file", FROZEN[0], SNAPSHOTS[0]) for door in OTHER_DOORS),
    *((door, "root", "reader", 6, "patched/file", *LARGE) for door in OTHER_DOORS),
    *((door, "ada", "rank", key) for door, key in zip(MOUNTS, RANKED, strict=True)),
    *((door, "ada", "locker", "locks/flock", exclusive) for door, exclusive in ((A, True), (S, True), (A, False), (B, False), (N, False))),
    *((door, "ada", "locker", "locks/fcntl", exclusive) for door, exclusive in ((B, True), (N, True), (S, False))),
    (A, "ada", "streamer", LARGE[0]), (S, "ada", "streamer", LARGE[1]), (B, "ada", "copier", LARGE[2]), (N, "ada", "copier", LARGE[3]),
    (A, "ada", "patcher", "patched/file"), (A, "ada", "changer", "cached/one"), (N, "ada", "changer", "cached/two"),
    (A, "ada", "freezer"), (B, "bob", "insider"), (S, "ada", "insider"), (B, "ada", "snapshotter"), (A, "ada", "in_a_container", "container/file"),
    (A, "ada", "sharer"), *((door, "bob", "reader", 0.15, SHARED) for door in (A, B, N)), (B, "bob", "outsider"), (A, "eve", "outsider"), (B, "eve", "outsider"),
    (A, "ada", "pinner", *PINNED), (B, "bob", "reader", 0.5, *PINNED), (A, "eve", "reader", 0.5, *PINNED),
]


def open_a_centre(grid):
    grid.must("centre", "add", "centre")
    for name, uid in list(USERS.items())[1:]:
        grid.must("user", "add", name, "--uid", str(uid))
        grid.must("centre", "map", "centre", name, str(uid))
        grid.must("centre", "map", "centre", name, str(uid), "--group")
    grid.must("credential", "issue", "centre/centre")
    grid.s3_keys = {"admin": json.loads(grid.must("s3", "key", "create", "--json"))}
    for name, flags in CENTRE.items():
        os.mkdir(point := f"{grid.folder}/{name}")
        with open(f"{grid.dir}/logs/{name}.log", "w") as log:
            grid.centre_mounts[name] = subprocess.Popen([grid.binary, "mount", point, "--credential", "centre", "--lab-place", "centre", *flags],
                                                        env=grid.env, stderr=log, preexec_fn=end_with_parent)  # noqa: PLW1509, no thread runs yet
        grid.mounts[name], deadline = point, now() + 60
        grid.clients.append(name)
        while not os.path.ismount(point):
            if now() > deadline:
                raise Trouble(name + " did not start")
            sleep(0.1)
    os.mkdir(top := grid.mounts[N] + "/audit")
    os.chown(top, USERS["ada"], USERS["ada"])


def prepare(grid):
    client = Client(grid, A, "ada", "first")
    door = client.door
    for key in *PUBLISHED, *LARGE, *CACHED, *FROZEN, *PINNED, SHARED, SNAPSHOTS[2], *(f"{top}/" for top in (
            "container", "patched", "ranks", "logs", "locks", "cold/read", "cold/unread", *(f"fresh/{name}" for name in ("all", *MOUNTS)))):
        os.makedirs(os.path.dirname(door.path(key)), exist_ok=True)
    for key in *LARGE, *CACHED, *FROZEN, SHARED, "patched/file", "locks/flock", "locks/fcntl":
        kind, data = key.split("/")[-1], b"" if key.startswith("locks") else contents("first", 100)
        if kind == "listing":
            os.mkdir(door.path(key))
        door.save(key + "/first" * (kind == "listing"), data)
        if kind == "xattr":
            os.setxattr(door.path(key), "user.tag", b"first")
        value = {SHARED: "shut", "patched/file": digest(data)}.get(key) or {"mode": 0o644, "name": "there", "probe": "thawed"}.get(kind, "first")
        client.insist(key, value, lambda: None)
    os.chmod(door.path("shared/tree"), 0o700)
    door.save("ranks/file", contents("first", RECORD) * RANKS * RECORDS)
    for key in RANKED:
        client.insist(key, "first", lambda: None)
    for key in (f"cold/{folder}/{name}" for folder, names in COLD.items() for name in names):
        client.publish(key, 300_000)
        os.utime(door.path(key), (1e9, 1e9))


def play(grid, number, door, user, role, *args):
    client = Client(grid, door, user, f"{role}{number}")
    with contextlib.suppress(Stop):
        while True:
            getattr(client, role)(*args)


def run(grid, work, *args, limit=120):
    child = Child(work, grid, *args)
    if not child.ended(limit) or child.status:
        child.kill()
        raise Trouble(f"{work.__name__} broke off")


def read_cold_files(grid):
    for door in COLD["read"]:
        Client(grid, door, "root", "cold").see(f"cold/read/{door}")


def check_atimes(grid):
    """Files that were only pinned, repaired, scrubbed and verified are still cold. Those that were read, by any way in, are not."""
    want, deadline = {f"/audit/cold/unread/{name}" for name in COLD["unread"]}, now() + 20
    while (cold := set(grid.must("find", "/audit/cold", "-type", "f", "-atime", "+30").split())) != want and now() < deadline:
        sleep(1)
    grid.note("atimes", files=sum(map(len, COLD.values())), cold=len(cold))
    if cold != want:
        grid.note("violation", what="the wrong files are cold", evidence=sorted(cold ^ want))


def read_back(grid, site, keys):
    client = Client(grid, site + "-mount", "root", "final")
    client.final = True
    with concurrent.futures.ThreadPoolExecutor(16) as threads:
        list(threads.map(client.see, keys))


def load(grid, names, seconds):
    dice, clients = random.Random(grid.seed), [Child(play, grid, number, *part) for number, part in enumerate(CAST)]
    watcher = Child(watch_host, grid)
    try:
        sleep(8)
        end = now() + seconds
        for name in names:
            if now() > end or not faults.play(grid, dice, EPISODES[name]):
                break
        pathlib.Path(grid.scratch, "stop").touch()
        deadline = now() + 90
        for part, client in zip(CAST, clients, strict=True):
            if not client.ended(deadline - now()) or client.status:
                grid.note("trouble", what=f"{part[:3]} hung or broke off")
    finally:
        for child in *clients, watcher:
            child.kill()


def check(grid, names, seconds):
    open_a_centre(grid)
    run(grid, prepare)
    for story in aimed.STORIES:
        run(grid, aimed.ask, story)
    grid.must("quota", "set", "project", "/audit/project", "--scratch", "--bytes", "50GiB")
    grid.thawed_inode = os.stat(grid.mounts[N] + "/audit/frozen/tree").st_ino
    load(grid, names, seconds)
    run(grid, read_cold_files)
    grid.note("metrics", overtaken_at_the_sites=sum(grid.metric(name, "twinfs_mount_overtaken_total") for name in (N, S)))
    if not grid.healthy() or (fsck := grid.cli("fsck", "--verify", "--json", timeout=300)).returncode and b'"damaged":true' in fsck.stdout:
        grid.note("violation", what="the grid is not healthy, or fsck finds damage", evidence=grid.cli("fsck", "--verify").stdout.decode()[-900:])
    check_atimes(grid)
    keys = {c["key"] for c in judge.read(grid.record)[0] if c["op"] in ("set", "append") and not c["key"].startswith(("shared", "locks"))} - {FROZEN[2]}
    for mount in grid.centre_mounts.values():
        mount.kill()
    for site in SITES:
        grid.say("reading everything back from", site, "alone")
        grid.lab("kill", *SERVERS, N, S)
        grid.lab("start", *metas(site), *stores(site))
        grid.until(lambda s: sum(n["state"] == "up" for n in s["nodes"] if n["role"] in ("meta", "store")) >= 5, 20)
        grid.lab("start", site + "-mount")
        run(grid, read_back, site, keys)
    if crashes := grid.crashes():
        grid.note("violation", what="a node crashed, or met a bug", evidence=crashes[:3])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("twinfs", help="the program; or a record that was kept, to judge it again")
    parser.add_argument("episodes", nargs="*", help="some of: " + " ".join(EPISODES))
    parser.add_argument("--seed", type=int, default=1, help="odd ones hurry deletion, and put middling files inline")
    parser.add_argument("--for", dest="seconds", type=float, default=300, help="for how long new episodes begin")
    args = parser.parse_intermixed_args()
    if os.path.isdir(args.twinfs):
        return judge.report(args.twinfs)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    os.umask(0o022)
    folder, dice = tempfile.mkdtemp(prefix="promises-"), random.Random(args.seed)
    tuning = ["grace=3s", "store_gone_after=8s", "inline_middling=true"] if args.seed % 2 else []
    grid = Grid(shutil.copy(args.twinfs, folder + "/twinfs"), folder, ["--relays", "2", "--both-kinds"], tuning)
    grid.seed, grid.centre_mounts, grid.extra_loads = args.seed, {}, []
    try:
        with grid:
            try:
                check(grid, args.episodes or [name for _ in range(20) for name in dice.sample(list(EPISODES), len(EPISODES))], args.seconds)
            finally:
                for mount in grid.centre_mounts.values():
                    mount.kill()
    except Trouble as trouble:
        grid.note("trouble", what=str(trouble))
    os.unlink(grid.binary)
    if code := judge.report(grid.record):
        print("the record and the logs are kept in", grid.record)
    else:
        shutil.rmtree(folder)
    return code


if __name__ == "__main__":
    sys.exit(main())
