"""Stories of the requests and faults behind the bugs that testers found by reading the code, after the audit had passed."""

import collections
import fcntl
import glob
import os
import random
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

from doors import TOP, contents, identify, open_door, read_all
from grid import NORTH, SERVERS, SITES, SOUTH, WITNESS, Child, metas, now, other, sleep, stores
from sequels import Program, at_once, mend, opened, step_all
from stories import MIB, files_below, story


def answer_of(t, door, key):
    """The bytes and the flag, or the error and None."""
    seen = []
    outcome = t.result(lambda: seen.append(door.get(key)))
    return seen[0] if seen else (outcome, None)


@story("PR1")
def small_files_are_vouched_for_between_two_absences(grid, t):
    """X903. A site returns with full stores, so only its metadata servers have the files. It leaves and returns again, and the other is lost."""
    for number, leave in enumerate(["kill", "cut"]):
        home = grid.status()["lease_site"]
        away, door, saved, back = other(home), open_door(grid, home + "-mount"), [], grid.scratch + f"/back-{number}"
        at_both = lambda key: away.encode() in os.getxattr(door.path(key), "user.twinfs.sites")

        def write(writer):  # until the last moment, since older files have been moved to the stores
            keys, end = [], now() + 60
            while now() < end and not os.path.exists(back):
                key = f"{number}-{writer}-{len(keys)}"
                if t.result(door.save, key, contents(key, 100)) != "ok" or at_both(key):  # the full site is back
                    open(back, "w").close()
                else:
                    keys.append(key)
            saved.extend(keys[-6:])

        def vouch(key):
            with open(door.path(key), "ab", 0) as file:
                if key[-1] in "02468":
                    os.fsync(file.fileno())

        grid.lab("disk", "fill", *stores(away))
        sleep(3)
        grid.lab("kill", away)
        t.need(grid.alone(home), "single-site")
        starting = Child(lambda: (sleep(0.5), grid.lab("start", away)))
        at_once(write, range(4))
        t.need(starting.ended(60) and grid.in_sync(), "two-site")
        sleep(2)
        marked = [key for key, outcome in at_once(lambda key: t.result(vouch, key), saved).items() if outcome == "ok" and at_both(key)]
        t.need(marked, "a file that is confirmed at both sites")
        grid.lab("kill", away) if leave == "kill" else grid.lab("cut", away, home)
        t.need(grid.alone(home), "single-site")
        sleep(3)
        grid.lab("heal"), grid.lab("start", away)
        t.need(grid.in_sync(), "two-site")
        sleep(2)
        grid.lab("kill", home, *grid.mounts)
        t.need(grid.alone(away), "single-site")
        grid.lab("start", *grid.mounts)
        seen = at_once(lambda key: t.read(open_door(grid, away + "-mount"), key), marked)
        t.expect(all(k == v for k, v in seen.items()), f"what was confirmed and marked at both sites outlasts a {leave} of one and the loss of the other",
                 dict(judged=len(seen), lost={k: v for k, v in seen.items() if k != v}))
        grid.lab("disk", "mend", *stores(away)), grid.lab("start", home)
        t.need(grid.healthy(), "a healthy grid")


@story("PR2")
def compacted_files_are_overwritten_in_many_places(grid, t):
    """X904. As in a database: each is cut to a third, is left to be compacted, and then has scattered pages replaced."""
    dice, size = random.Random(grid.seed), 32 * MIB
    models = {f"file-{count}": bytearray(contents("base", size)) for count in (300, 1500)}

    def patch(door, key, count, length=4096):
        with open(door.path(key), "r+b", 0) as file:
            for at in dice.sample(range(0, size - length, 4096), count):
                models[key][at:at + length] = data = dice.randbytes(length)
                os.pwrite(file.fileno(), data, at)

    def compare(site, when):
        seen = {f"{door} {key}": answer_of(t, open_door(grid, f"{site}-{door}"), key)[0] for key in models for door in ("mount", "gateway", "s3", "command")}
        wrong = {k: v if isinstance(v, str) else "other bytes" for k, v in seen.items() if v != models[k.split()[1]]}
        t.expect(not wrong, "every door gives the right bytes " + when, wrong)

    for key, model in models.items():
        t.north.save(key, memoryview(model * 3))
        os.truncate(t.north.path(key), size)
    sleep(40)
    for key in models:
        patch(t.north, key, int(key.split("-")[1]))
    compare(SOUTH, "after the first changes")
    outcomes = [t.result(patch, t.south, key, 1, length) for key in models for length in (100_000, 2 * MIB)]
    t.expect(set(outcomes) == {"ok"}, "a descriptor that can both read and write saves more", outcomes, "PR43")
    t.need(grid.said_safe(), "a safe grid")
    grid.lab("wipe", NORTH)
    compare(SOUTH, "from one site alone")


@story("PR49", "--mounts 2")
def locks_are_held_while_commits_stand_still(grid, t):
    """X909. Disks hang for longer than a silent client keeps its locks, but the holders are alive and connected throughout."""
    def hold(door, key, lock):
        with opened(door.path(key), os.O_RDWR | os.O_CREAT) as fd:
            yield t.result(lock, fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
            yield t.result(lambda: (os.write(fd, b"x"), os.fsync(fd)))

    for number, (down, hung, seconds) in enumerate([([SOUTH], [WITNESS], 42), ([], metas(NORTH) + metas(SOUTH), 55)]):
        doors = [open_door(grid, name) for name in grid.mounts]
        cases = {f"{number}-{i}-{lock.__name__}": (doors[i], doors[i - 1], lock) for i in range(len(doors)) for lock in (fcntl.flock, fcntl.lockf)}
        holders = {key: Program(hold, door, key, lock) for key, (door, _, lock) in cases.items()}
        t.need(set(step_all(holders).values()) == {"ok"}, "locks")
        t.need(not down or grid.lab("kill", *down) and grid.alone(NORTH), "single-site")
        sleep(4)
        grid.lab("disk", "hang", *hung)
        change = Child(grid.cli, "mkdir", f"twinfs:/{TOP}/waits-{number}")
        sleep(seconds)
        grid.lab("disk", "mend", *hung)
        t.need(change.ended(130) and grid.until(lambda s: s["mode"] in ("single-site", "two-site")), "a grid that takes writes")
        sleep(6)
        rivals = {key: Program(hold, door, key, lock) for key, (_, door, lock) in cases.items()}
        taken, saved = step_all(rivals), step_all(holders)
        t.expect(set(taken.values()) == {"EAGAIN"} and set(saved.values()) == {"ok"}, f"no other gets a lock, and its holder saves, after {len(hung)} disks hung",
                 dict(rivals=collections.Counter(taken.values()), holders=collections.Counter(saved.values())))
        for program in *rivals.values(), *holders.values():
            program.child.kill()
        grid.lab("start", *SERVERS)
        t.need(grid.healthy(), "a healthy grid")


@story("PR19", "", "grace=2s")
def three_voters_start_on_empty_disks_beside_a_stale_site(grid, t):
    """X912. Their own disks are only unplugged, and the sole site's stores run on."""
    voters, south = [*metas(NORTH), WITNESS], open_door(grid, SOUTH + "-command")
    grid.lab("stop", *grid.clients)  # an open session would put off deletion
    south.put("file", contents("old", 300_000))
    sleep(1)
    grid.lab("kill", SOUTH)
    t.need(grid.alone(NORTH), "single-site")
    for key in "file", "new":
        south.put(key, contents("new", 300_000))

    def swap_disks():
        grid.lab("kill", *voters)
        t.need(all([grid.lab("disk", "swap", voter) for voter in voters]), "other disks")
        grid.lab("start", *voters, SOUTH)

    swap_disks()
    grid.healthy(15)
    (data, flag), saved = answer_of(t, south, "file"), t.result(south.put, "other", b"x")
    t.expect((flag or isinstance(data, str)) and saved != "ok", "the stale site gives no unflagged answer, and takes no write", (flag, saved))
    sleep(25)
    swap_disks()
    grid.lab("start", *grid.clients)
    healthy = grid.healthy(60)
    seen = [t.read(south, key) for key in ("file", "new")]
    t.expect(healthy and seen == ["new"] * 2, "with their own disks back, the grid resumes with every save", (bool(healthy), seen), "PR20")


@story("PR89", "", "grace=2s", limit=600)
def sites_are_promoted_beside_an_empty_witness(grid, t):
    """X801. The promoted server's neighbour could win an ordinary election first, about one time in three."""
    north, south = (open_door(grid, site + "-command") for site in SITES)
    inode = lambda door, key: [line for line in door.run("stat", "--json", f"/{TOP}/{key}").split(b",") if b'"inode"' in line]
    for number in range(4):
        grid.lab("stop", *grid.clients)
        grid.lab("cut", NORTH, WITNESS), grid.lab("cut", NORTH, SOUTH)
        t.need(grid.alone(SOUTH), "single-site")
        south.put(key := f"given-up-{number}", contents(key, 300_000))
        t.need(given := inode(south, key), "an inode number")
        grid.lab("kill", SOUTH), grid.lab("wipe", WITNESS), grid.lab("heal"), grid.lab("start", WITNESS)
        sleep(5)
        grid.must("promote", NORTH, "--lose", SOUTH)
        north.put(f"promoted-{number}", contents("promoted", 300_000))
        t.expect(inode(north, f"promoted-{number}") != given, "no inode number is given again after a promotion", None, "PR53")
        grid.lab("start", *stores(SOUTH))
        sleep(10)  # for deletion, if it were allowed
        grid.lab("start", SOUTH)
        t.need(grid.in_sync(), "two-site")
        said = grid.cli("salvage", folder := f"{grid.scratch}/salvaged-{number}").stderr.decode()[-200:]
        seen = [identify(open(path, "rb").read()) for path in glob.glob(f"{folder}/**/{key}", recursive=True)]
        t.expect(set(seen) == {key} and t.read(south, f"promoted-{number}") == "promoted", "salvage brings back what was given up", (seen, said))
        grid.must("node", "release", SOUTH)
        grid.lab("start", *grid.clients)
        t.need(grid.healthy(), "a healthy grid")


@story("PR66", "--both-kinds")
def files_are_overwritten_over_a_quota(grid, t):
    """X900. On a mount the truncation is a change of its own, and in one case the primary dies before the save."""
    limits = {"lowered": ["--bytes", "100KiB"], "overdue": ["--soft-bytes", "100KiB", "--bytes", "50MiB", "--grace", "1s"]}
    doors = [open_door(grid, name) for name in [*grid.clients, SOUTH + "-command"]]
    for project, limit in limits.items():
        os.mkdir(t.north.path(project))
        cases = {f"{project}/{door.name}-{old}-{new}": (door, old, new) for door in doors for old, new in ((3000, 1500), (3000, 3000), (400_000, 400_000))}
        for key, (_, old, _) in cases.items():
            t.north.save(key, contents("old", old))
        t.north.save(slow := project + "/slow", contents("old", 3000))
        grid.must("quota", "set", "project", f"/{TOP}/{project}", *limit)
        t.result(t.north.save, project + "/last", b"x")
        sleep(2)
        t.need(t.result(t.north.save, project + "/more", bytes(1000)) == "EDQUOT", "a project over its limit")
        seen = {key: (t.result(getattr(door, "save", door.put), key, contents("new", new)), t.read(t.north, key)) for key, (door, _, new) in cases.items()}
        failover = Child(lambda: (sleep(1), grid.lab("kill", *metas(grid.status()["lease_site"]))))
        seen[slow] = t.result(t.south.save, slow, contents("new", 3000), os.O_TRUNC, 4), t.read(t.north, slow)
        t.expect(set(seen.values()) == {("ok", "new")}, f"overwriting with no more than was there works, at a limit that is {project}",
                 {k: v for k, v in seen.items() if v != ("ok", "new")})
        failover.ended(30)
        grid.lab("start", *SERVERS)
        t.need(grid.healthy(), "a healthy grid")
        t.expect((outcome := t.result(t.south.save, slow, bytes(9000))) == "EDQUOT", "overwriting with more is still refused", outcome, "PR64")


@story("PR25")
def changes_in_flight_lose_their_names_to_the_site_that_takes_over(grid, t):
    """X535. The writers are at the lease holder's site as it is cut off. None may be refused whose bytes a flagged read has given."""
    for number, seconds in enumerate([5, 6, 8]):
        home, trying = grid.status()["lease_site"], {}
        rival, reader = (open_door(grid, site + "-gateway") for site in (other(home), home))

        def write(writer):
            door, outcome, count = open_door(grid, home + ("-gateway", "-s3")[writer % 2]), "ok", 0
            while outcome == "ok" and count < 2000 and writer not in stopped:
                trying[writer] = key = f"{number}-{writer}-{(count := count + 1)}"
                outcome = t.result(door.put, key, contents("first", 100), {"If-None-Match": "*"})
            return key, outcome

        stopped = set()
        grid.lab("cut", home, WITNESS)
        with ThreadPoolExecutor(12) as pool:
            writers = [pool.submit(write, writer) for writer in range(12)]
            sleep(1)
            grid.lab("cut", home, other(home))
            end = now() + seconds
            sleep(0.5)
            stopped.update(range(12))
            t.need(grid.alone(other(home)), "single-site")
            taken = [key for key in list(trying.values()) if t.result(rival.put, key, contents("rival", 100), {"If-None-Match": "*"}) == "ok"]
            shown = [key for key in taken if t.read(reader, key) == "first"]
            sleep(max(0, end - now()))
            mend(grid, t)
            outcomes = dict(writer.result() for writer in writers)
        t.expect(all(outcomes[key] == "EIO" for key in shown), "a change that a reader saw, and that lost its name, has an unknown outcome",
                 dict(shown=collections.Counter(outcomes[key] for key in shown), taken=len(taken)))
        t.expect(all(outcomes[key] != "ok" and t.read(reader, key) == "rival" for key in taken), "each name has one winner", None, "PR58")


@story("PR27", limit=600)
def files_that_arrived_are_renamed_and_lose_their_copies(grid, t):
    """X1097. A site is still catching up on a large file. One of its stores then loses its disk, and the other site is lost."""
    for wiped in True, False:
        keys = [f"{wiped}-{number}" for number in range(24)]
        for key in keys:
            t.north.save(key, contents("old", 300_000))
        grid.lab("kill", SOUTH)
        t.need(grid.alone(NORTH), "single-site")
        for key in keys:
            t.north.save(key + "-new", contents("new", MIB))
        t.north.save(f"large-{wiped}", os.urandom(200 * MIB))
        grid.lab("link", "--mbit", "40"), grid.lab("start", SOUTH)
        arrived = lambda: [key for key in keys if b"," in os.getxattr(t.north.path(key + "-new"), "user.twinfs.sites")]
        t.need(grid.in_sync() and grid.until(lambda _: len(arrived()) >= 12, 120), "files at both sites")
        sleep(3)
        keys = arrived()  # others may wait behind the large one
        for key in keys:
            os.rename(t.north.path(key + "-new"), t.north.path(key))
        grid.lab("link", "--mbit", "2")
        t.need(grid.status().get("single_site_files"), "a site that is still behind")
        if wiped:
            fullest = max(stores(SOUTH), key=lambda store: sum(os.path.getsize(path) < 2 * MIB for path in files_below(f"{grid.dir}/nodes/{store}", MIB)))
            grid.lab("wipe", fullest), grid.lab("start", SOUTH)
            sleep(4)
        grid.lab("kill", NORTH, WITNESS)
        sleep(6)
        seen = collections.Counter(at_once(lambda key: t.read(t.south, key), keys).values())
        t.expect(set(seen) <= ({"new", "EIO"} if wiped else {"new"}), "no flagged read undoes a rename that both sites confirmed", dict(seen, wiped=wiped))
        grid.lab("link", "--mbit", "10000"), grid.lab("start", *SERVERS)
        t.need(grid.healthy(), "a healthy grid")


@story("PR29")
def a_tree_is_moved_out_of_a_cut_off_site_as_the_link_heals(grid, t):
    """X1100. One process does as `mv` does: it copies all, and then removes by a fresh listing. It never asks for the flag."""
    def move(folder):
        copied = {}
        for name in os.listdir(folder):
            with open(f"{folder}/{name}", "rb") as file:
                copied[name] = identify(file.read())
        yield "copied"
        for name in os.listdir(folder):
            t.result(os.unlink, f"{folder}/{name}")
        yield " ".join(copied.values())

    for cut in False, True:
        home = grid.status()["lease_site"]
        near, far = (open_door(grid, site + "-mount") for site in (home, other(home)))
        os.mkdir(near.path(top := f"tree-{cut}"))
        for name in "untouched", "overwritten", "replaced":
            near.save(f"{top}/{name}", contents("old-" + name, 300_000))
        if cut:
            grid.lab("cut", home, other(home))
            t.need(grid.alone(home), "single-site")
            sleep(6)
        saves = {"added": near.save, "overwritten": near.save, "replaced": near.put}
        for name, save in saves.items():
            save(f"{top}/{name}", contents(name, 300_000))
        mover = Program(move, far.path(top))
        t.need(mover.step() == "copied", "a copy")
        mend(grid, t)
        t.need(grid.until(lambda _: "added" in far.list(top)[0] and far.list(top)[1] is False), "a current listing")
        copied = mover.step().split()
        mover.child.kill()
        left = {name: t.read(near, f"{top}/{name}") for name in saves}
        t.expect(all(name in copied or left[name] == name for name in saves), "each confirmed save was copied, or is still there", (copied, left))
        if not cut:
            t.expect(not near.list(top)[0], "with no cut, everything is removed", None, "PR43")


@story("PR47", "--both-kinds")
def a_log_of_two_machines_is_followed(grid, t):
    """X1087. As with `tail -f`, on the mount of a job that keeps the log open. The other machine opens it for each line."""
    def job(path):
        with opened(path, os.O_WRONLY | os.O_APPEND) as fd:
            for number in range(6):
                yield t.result(os.write, fd, b"the job's step %d\n" % number)
        yield "ok"

    for name in grid.mounts:
        for rival in grid.mounts:
            door, key, shown = open_door(grid, name), f"{name}-{rival}", b""
            door.save(key, b"")
            writer, outcomes = Program(job, door.path(key)), set()
            with opened(door.path(key), os.O_RDONLY) as fd:
                for number in range(7):
                    outcomes.add(writer.step())
                    shown += read_all(fd)
                    outcomes.add(t.result(open_door(grid, rival).save, key, b"another's error %d\n" % number, os.O_APPEND))
                    os.fstat(fd)
                    shown += read_all(fd)
            writer.child.kill()
            whole = t.south.get(key)[0]
            right = outcomes == {"ok"} and shown == whole and len(set(whole.splitlines())) == whole.count(b"\n") == 13
            t.expect(right, f"a follower on {name} sees each line once, with {rival} appending", None if right else repr((outcomes, shown, whole)))


@story("PR70")
def versions_that_are_out_of_reach_are_restored(grid, t):
    """X1080. The file has since been overwritten, replaced or deleted, and the only site with that version is lost."""
    versions, south, wanted = "project/.twinfs-versions", open_door(grid, SOUTH + "-command"), {}
    fates = {"overwritten": t.south.save, "replaced": t.south.put, "deleted": lambda key, _: t.south.delete(key)}
    os.mkdir(t.north.path("project"))
    grid.must("versions", "on", f"twinfs:/{TOP}/project", "--keep", "1h")
    grid.lab("kill", SOUTH)
    t.need(grid.alone(NORTH), "single-site")
    for fate in fates:
        t.north.save("project/" + fate, contents("wanted", 30 * MIB))
    grid.lab("link", "--mbit", "2"), grid.lab("start", SOUTH)
    t.need(grid.in_sync(), "two-site")
    sleep(2)
    for fate, meet in fates.items():
        t.south.save("project/" + fate, contents("middle", 100))
        meet("project/" + fate, contents("current", 100))
        wanted[fate] = max((f"{versions}/{name}" for name in t.south.list(versions)[0] if name.startswith(fate + "@")),
                           key=lambda key: os.stat(t.south.path(key)).st_size)

    def restore():
        return {fate: (t.result(south.run, "versions", "restore", f"twinfs:/{TOP}/{key}"), t.read(south, "project/" + fate)) for fate, key in wanted.items()}

    grid.lab("kill", NORTH)
    t.need(grid.alone(SOUTH), "single-site")
    seen = restore()
    t.expect(all(said != "ok" and held == ("absent" if fate == "deleted" else "current") for fate, (said, held) in seen.items()),
             "a restore that fails leaves the name as it was", seen)
    grid.lab("link", "--mbit", "10000"), grid.lab("start", NORTH)
    t.need(grid.healthy(), "a healthy grid")
    t.expect(set((seen := restore()).values()) == {("ok", "wanted")}, "with the other site back, each is restored", seen)


@story("PR57")
def rclone_cleans_up_after_uploads_that_fail(grid, t):
    """X1082. It follows a failed PUT with a DELETE. Its requests are imitated, and it is run too where it is installed."""
    agent, large, credentials = {"User-Agent": "rclone/v1.60.1"}, contents("new", 3 * MIB), grid.dir + "/credentials"
    os.mkdir(t.north.path("project"))
    grid.must("quota", "set", "project", f"/{TOP}/project", "--bytes", "1MiB")
    for name, url in grid.gateways.items():
        door, key = open_door(grid, name), "project/" + name
        door.put(key, contents("old", 100))
        t.need(t.result(door.put, key, large, agent) != "ok", "an upload that fails")
        t.result(door.request, "DELETE", key, None, agent)
        t.expect((seen := t.read(t.north, key)) == "old", "the old file outlasts a failed upload, and the DELETE that follows", seen)
        seen = t.result(door.request, "DELETE", key, None, agent), t.read(t.north, key)
        t.expect(seen == ("ok", "absent"), "a deletion that is meant is made", seen)
        if shutil.which("rclone"):
            door.put(key, contents("old", 100))
            with open(source := grid.scratch + "/large", "wb") as file:
                file.write(large)
            done = subprocess.run(["rclone", "--config", "/dev/null", "--ca-cert", f"{credentials}/{name}.crt", "--client-cert", credentials + "/admin.pem",
                                   "--client-key", credentials + "/admin.pem", "--webdav-vendor", "owncloud", "--webdav-url", url,
                                   "copyto", source, f":webdav:{TOP}/{key}"], capture_output=True, timeout=120)
            t.need(b"507" in done.stderr, "an rclone that meets the quota")
            t.expect((seen := t.read(t.north, key)) == "old" and done.returncode, "rclone fails, and leaves the old file", seen)


@story("PR19", "", "grace=2s", limit=600)
def voters_start_on_empty_and_old_disks_beside_a_stale_site(grid, t):
    """X960. Of the sole site's servers and the witness, two start empty, and one as it was before the sites parted. The stores run on."""
    voters, south = [*metas(NORTH), WITNESS], open_door(grid, SOUTH + "-command")
    grid.lab("stop", *grid.clients)  # an open session would put off deletion
    for old in WITNESS, voters[0]:
        south.put(old, contents("old", 300_000))
        t.need(grid.lab("save-disk", old, "old"), "a copy of a disk")
        t.need(grid.in_sync(), "two-site")
        grid.lab("kill", SOUTH)
        t.need(grid.alone(NORTH), "single-site")
        for key in (keys := [old, old + "-new"]):
            south.put(key, contents("new", 300_000))
        sleep(2)
        grid.lab("kill", *voters)
        t.need(all([grid.lab("save-disk", voter, "own") for voter in voters]), "copies of the disks")
        t.need(all([grid.lab("rollback", old, "old") if voter == old else grid.lab("wipe", voter) for voter in voters]), "other disks")
        grid.lab("start", *voters, SOUTH)
        grid.in_sync(15)
        (data, flag), saved = answer_of(t, south, old), t.result(south.put, "other", b"x")
        t.expect((flag or isinstance(data, str)) and saved != "ok", f"with {old} old, the stale site gives no unflagged answer, and takes no write", (flag, saved))
        sleep(25)
        t.need(all([grid.lab("rollback", voter, "own") for voter in voters]), "their own disks")
        grid.lab("start", *voters)
        resumed, seen = grid.in_sync(), [t.read(south, key) for key in keys]
        t.expect(resumed and seen == ["new"] * 2, "with their own disks back, the grid resumes with every save", (bool(resumed), seen), "PR20")
        if not resumed:
            return
        t.need(grid.until(lambda s: s["single_site_files"] == 0 and not s.get("stores_in_survey"), 180), "every file at both sites")


@story("PR76")
def revocations_outlast_a_promotion_and_a_restore(grid, t):
    """X840. Each is made in the history that is given up, and is not in the administrator's list, as if made from another folder."""
    voters = metas(NORTH) + metas(SOUTH)
    gets_in = lambda user: (grid.cli("--credential", user, "stat", "/" + TOP).returncode == 0,
                            t.result(open_door(grid, SOUTH + "-gateway", user).get, "file") == "ok")

    def revoke(user):
        t.need(gets_in(user) == (True, True), "a credential that works")
        grid.must("credential", "revoke", "user/" + user)
        os.unlink(grid.dir + "/revocations")

    def judge(user, after):
        grid.must("credential", "renew", "user/kept")
        t.need(grid.until(lambda _: all(gets_in("kept"))), "a renewed credential that works")
        t.expect(not any(seen := gets_in(user)), f"a revoked credential is refused after a {after}", seen)

    t.north.save("file", contents("file", 100))
    for user in "ada", "bob", "kept":
        grid.must("user", "add", user), grid.must("credential", "issue", "user/" + user)
    grid.lab("kill", SOUTH)
    t.need(grid.alone(NORTH), "single-site")
    revoke("ada")
    grid.lab("kill", NORTH), grid.lab("start", SOUTH)
    sleep(4)
    grid.must("promote", SOUTH, "--lose", NORTH)
    judge("ada", "promotion")
    grid.lab("start", NORTH)
    t.need(grid.in_sync(), "two-site")
    grid.must("credential", "renew", "user/bob")
    grid.must("backup", backup := grid.scratch + "/backup")
    revoke("bob")
    grid.lab("kill", WITNESS, *grid.clients), grid.lab("wipe", *voters)
    grid.must("restore", backup, voters[0])
    grid.lab("start", *voters, WITNESS)
    t.need(grid.in_sync(), "two-site")
    grid.lab("start", *grid.clients)
    judge("bob", "restore")
