"""Stories that count copies on the stores' disks, since a file that rests on one of them reads back as well as any."""

import hashlib
import os
import pathlib
import subprocess

from doors import TOP, open_door
from grid import NORTH, SOUTH, Grid, sleep, stores
from stories import MIB, Telling, story


def holders(grid: Grid, data: bytes) -> set[str]:
    """Northgate's stores that have the start of these random bytes. A deleted copy counts until its pack is rewritten."""
    def has(file: pathlib.Path) -> bool:
        try:
            return data[:32] in file.read_bytes()
        except OSError:  # a folder, or it has just gone
            return False

    return {store for store in stores(NORTH) if any(map(has, pathlib.Path(grid.dir, "nodes", store).rglob("*")))}


def lose_southmere(grid: Grid, t: Telling, how: str) -> None:
    grid.lab(how, SOUTH)
    t.need(grid.alone(NORTH), "single-site")


def outlives(grid: Grid, t: Telling, store: str, files: dict[str, bytes]) -> None:
    grid.lab("wipe", store)
    seen: dict[str, bytes] = {}
    t.tally(lambda key: seen.update({key: hashlib.sha256(t.north.get(key)[0]).digest()}), files)
    lost = [key for key, data in files.items() if seen.get(key) != hashlib.sha256(data).digest()]
    t.expect(not lost, f"every file outlives {store}", lost)


@story("PR7", tuning="grace=2s")
def what_an_outage_confirms_is_on_two_disks(grid: Grid, t: Telling) -> None:
    """Each file's bytes are stored with both sites up, and confirmed once one has died."""
    project, s3 = f"/{TOP}/project", open_door(grid, NORTH + "-s3")
    files = {"project/" + name: os.urandom(24 * MIB) for name in ("open", "upload", "trash", "snapshot", "synced")}
    os.mkdir(t.north.path("project"))
    grid.must("trash", "on", project)
    t.north.save("project/snapshot", files["project/snapshot"])
    grid.must("snapshot", "create", project, "before")
    for key in "project/trash", "project/synced":
        t.north.save(key, files[key])
    for key in "project/trash", "project/snapshot":
        t.north.delete(key)
    upload = s3.begin_upload("project/upload")
    part = s3.put_part("project/upload", upload, 1, files["project/upload"])
    job = subprocess.Popen(["dd", "status=none", "bs=1M", "of=" + t.north.path("project/open")], stdin=subprocess.PIPE)
    job.stdin.write(files["project/open"])
    job.stdin.flush()
    sleep(8)  # for its save in the background
    lose_southmere(grid, t, "wipe")

    def close() -> None:
        job.communicate()
        t.need(job.returncode == 0, "a close that succeeds")

    for key, confirm in {
        "project/open": close,
        "project/upload": lambda: s3.complete_upload("project/upload", upload, part),
        "project/trash": lambda: grid.must("trash", "restore", project + "/trash"),
        "project/snapshot": lambda: grid.must("snapshot", "restore", project + "/snapshot", "--from", "before"),
        "project/synced": lambda: subprocess.run(["sync", t.north.path("project/synced")], check=True),
    }.items():
        confirm()
        have = holders(grid, files[key])
        t.expect(len(have) >= 2, f"{key} is on two disks once it is confirmed", sorted(have))
    outlives(grid, t, min(holders(grid, files["project/open"])), files)


@story("PR7", tuning="grace=2s")
def a_drain_in_an_outage_leaves_two_copies(grid: Grid, t: Telling) -> None:
    data = os.urandom(24 * MIB)
    t.north.save("result", data)
    lose_southmere(grid, t, "wipe")
    t.north.save("result", b"done\n", os.O_APPEND)
    drained = min(holders(grid, data))
    grid.must("node", "drain", drained)
    grid.must("node", "remove", drained)
    have = holders(grid, data) - {drained}
    t.expect(len(have) >= 2, "two other stores have what the drained one had", sorted(have))
    outlives(grid, t, min(have), {"result": data + b"done\n"})


@story("PR7", tuning="grace=2s")
def a_sites_brief_return_leaves_two_copies(grid: Grid, t: Telling) -> None:
    """The site is back for long enough to get a file's small part, but not its large one."""
    small, large = os.urandom(6 * MIB), os.urandom(100 * MIB)
    lose_southmere(grid, t, "kill")
    for part in small, large:
        t.north.save("result", part, os.O_CREAT | os.O_APPEND)
    grid.lab("link", "--mbit", "20")
    grid.lab("start", SOUTH)
    t.need(grid.in_sync(), "two-site")
    sleep(20)
    t.need(grid.status().get("single_site_files"), "a file that has not crossed")
    lose_southmere(grid, t, "wipe")
    have = holders(grid, small)
    t.expect(len(have) >= 2, "the part that crossed is still on two disks", sorted(have))
    outlives(grid, t, min(have), {"result": small + large})
