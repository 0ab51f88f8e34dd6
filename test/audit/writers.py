"""Stories of programs that keep a file or a directory while others want it, and of the numbers that a mount shows."""

import contextlib
import itertools
import os
import random
import struct
import threading

from doors import TOP, contents, identify, open_door, read_all, write_all
from edges import ADA, BOB, acting_as, add_users
from grid import NORTH, SOUTH, Child, end_with_parent, now, sleep
from load import split_log
from sequels import Program, at_once, mend, opened, step_all
from stories import story

BACKGROUND_SAVE = 8  # seconds; the documents say "within about 5"


def fail_over(grid, t):
    """Kills the lease holder's site, and returns that site's name."""
    home = grid.status()["lease_site"]
    grid.lab("kill", home)
    t.need(grid.alone(), "single-site")
    return home


@story("PR92", "--both-kinds")
def running_jobs_logs_are_saved_through_a_cut_and_a_crash(grid, t):
    """No job ever closes or syncs its log. One more program overwrites saved bytes, which must wait for its own call."""
    def job(door, key, flags):
        fd = os.open(door.path(key), os.O_WRONLY | os.O_CREAT | flags, 0o666)
        for line in itertools.count():
            yield t.result(write_all, fd, contents(f"line{line}", 30_000))

    def overwriter():
        fd = os.open(t.north.path("overwritten"), os.O_WRONLY)
        yield t.result(write_all, fd, contents("new", 9000))

    def write_a_line(when):
        outcomes = step_all(jobs)
        t.expect(set(outcomes.values()) == {"ok"}, "every job writes a line " + when, outcomes, "PR93")

    def expect_lines(door, count, what, promise=None):
        seen = {key: split_log(door.get(key)[0] or b"") for key in jobs}
        t.calls += len(seen)
        wrong = {key: lines for key, lines in seen.items() if lines != [f"line{i}" for i in range(count)]}
        t.expect(not wrong, what, wrong, promise)

    t.north.save("overwritten", contents("old", 3000))
    gateway, patcher = open_door(grid, NORTH + "-gateway"), Program(overwriter)
    jobs = {f"{name}-{flags}": Program(job, open_door(grid, name), f"{name}-{flags}", flags) for name in grid.mounts for flags in (0, os.O_APPEND)}
    t.need(patcher.step() == "ok", "an overwrite")
    write_a_line("with no fault")
    sleep(BACKGROUND_SAVE)
    expect_lines(gateway, 1, "a log that is still open can be read elsewhere")
    t.expect((seen := t.read(gateway, "overwritten")) == "old", "an overwrite is not saved in the background", seen)
    write_a_line("just before a cut")
    grid.lab("cut", NORTH, SOUTH)
    t.need(grid.alone(), "single-site")
    sleep(20)
    mend(grid, t)
    write_a_line("after saves in the background have failed")
    sleep(BACKGROUND_SAVE)
    expect_lines(gateway, 3, "lines that could not be saved in a cut are kept, and saved once", "PR93")
    t.need(grid.said_safe(), "every file at both sites")
    write_a_line("before the crash")
    sleep(BACKGROUND_SAVE)
    grid.lab("kill", NORTH, *grid.mounts)
    t.need(grid.alone(SOUTH), "single-site")
    expect_lines(open_door(grid, SOUTH + "-gateway"), 4, "the logs outlast their mounts and a site")


@story("PR94", "--both-kinds")
def times_that_a_stat_showed_are_saved(grid, t):
    """As git does, each program notes a file's times before it closes the file. The primary dies meanwhile."""
    def write(name):
        door, other_site, results, end = open_door(grid, name), t.south if name.startswith(NORTH) else t.north, [], now() + 20
        for number in itertools.count():
            key = f"{name}-{number // 3}"
            fd = os.open(door.path(key), os.O_WRONLY | os.O_CREAT | (0, 0, os.O_APPEND)[number % 3], 0o666)
            write_all(fd, contents(key, (100, 200_000)[number % 2]))
            began, shown = now(), os.fstat(fd)
            sleep(0.1)
            os.close(fd)
            took, saved = now() - began, os.stat(other_site.path(key))
            if took < 5:  # the documents' exception
                results.append((key, *((s.st_mtime_ns, s.st_ctime_ns, s.st_size) for s in (shown, saved))))
            if now() > end:
                return results

    threading.Timer(6, grid.lab, ["kill", grid.status()["primary"]]).start()
    results = [result for results in at_once(write, grid.mounts).values() for result in results]
    t.calls += 5 * len(results)
    t.need(len(results) > 40, "enough saves")
    changed = [result for result in results if result[1] != result[2]]
    t.expect(not changed, f"the other site shows the times and sizes that {len(results)} writers saw", changed[:5])


@story("PR95", "--both-kinds")
def appends_are_read_back_before_they_are_synced(grid, t):
    """Each program appends, reads the log through a descriptor that it keeps, and never syncs. No byte that it saw may move."""
    def follow(name):
        door, seen, lines, end = open_door(grid, name), b"", [], now() + 20
        with opened(door.path("log"), os.O_WRONLY | os.O_APPEND) as writer, opened(door.path("log"), os.O_RDONLY) as reader:
            while now() < end:
                lines.append(f"{name}.{len(lines)}")
                write_all(writer, contents(lines[-1], 700))
                seen += read_all(reader)
        return seen, lines

    t.north.save("log", b"")
    threading.Timer(6, grid.lab, ["kill", grid.status()["lease_site"]]).start()
    results = at_once(follow, grid.mounts)
    log, lines = open_door(grid, SOUTH + "-gateway").get("log")[0], [line for _, own in results.values() for line in own]
    t.calls += 2 * len(lines)
    t.expect(sorted(split_log(log)) == sorted(lines), f"the log has each of {len(lines)} records once", None, "PR47")
    moved = [name for name, (seen, _) in results.items() if not log.startswith(seen)]
    t.expect(not moved, "all that each program read is where it was read", moved)
    blind = [name for name, (seen, own) in results.items() if not set(own) <= set(split_log(seen))]
    t.expect(not blind, "each program read its own records", blind)


@story("PR23", "--mounts 2")
def a_mount_dies_in_the_middle_of_one_write(grid, t):
    """X1740. The kernel may cut a write through the page cache into pieces. Neither O_SYNC nor another machine's writes may get one saved alone."""
    at, size, door = 107_332, 70_001, open_door(grid, NORTH + "-mount2")

    def write_until_it_fails(door, at, size, flags):
        for number in itertools.count():
            with contextlib.suppress(OSError), opened(door.path("file"), os.O_RDWR | flags) as fd:
                os.pwrite(fd, contents(f"write{number}", size), at)
                continue
            return

    t.north.save("file", bytes(at) + contents("first", size) + bytes(at))
    gateway, dice = open_door(grid, SOUTH + "-gateway"), random.Random(grid.seed)
    for how, flags, rivals in ("with O_SYNC", os.O_SYNC, []), ("beside another writer", 0, [t.north]):
        seen, others = [], [Child(write_until_it_fails, rival, 0, 100, 0) for rival in rivals]
        for _ in range(12):
            writer = Child(write_until_it_fails, door, at, size, flags)
            sleep(dice.uniform(0.3, 0.6))
            grid.lab("kill", door.name)
            t.need(writer.ended(30), "a writer that notices")
            grid.lab("start", door.name)
            seen.append(identify(gateway.get("file")[0][at:at + size]))
        for other in others:
            other.kill()
        t.calls += len(seen)
        t.expect("garbage" not in seen, f"a write {how} is saved whole or not at all", seen)


@story("PR103", "--both-kinds", limit=600)
def a_slow_mount_keeps_its_work_while_others_want_its_directory(grid, t):
    """The mount has answered many changes when its link slows. A quota and a group then change, and another mount lists the directory."""
    add_users(grid)
    grid.must("group", "add", "team")
    door, names = open_door(grid, SOUTH + "-behind"), [f"{i:04}" for i in range(6000)]
    with acting_as(ADA):
        os.mkdir(door.path("hers"))
        for name in names[:50]:
            os.symlink("anywhere", door.path("hers/" + name))
        door.barrier()

    def work():
        os.setgid(ADA)
        os.setuid(ADA)
        end_with_parent()
        yield {t.result(os.symlink, "x" * 3000, door.path("hers/" + name)) for name in names[50:]}
        yield t.result(door.barrier)

    def rival(act):
        began = now()
        return t.result(act), round(now() - began, 1)

    worker = Program(work)
    worker.begin()
    sleep(0.2)
    grid.lab("link", "--rtt", "300ms", "--mbit", "1")
    sleep(0.5)
    rivals = {"list": lambda: t.north.list("hers"), "quota": lambda: grid.must("quota", "set", "user", "ada", "--bytes", "1GiB"),
              "group": lambda: grid.must("group", "add-member", "team", "ada")}
    waits = at_once(lambda name: rival(rivals[name]), rivals)
    t.expect(all(result == "ok" or result == "EBUSY" and took >= 59 for result, took in waits.values()), "the others wait, or get EBUSY after a minute", waits)
    grid.lab("link", "--rtt", "9ms", "--mbit", "0")
    outcomes = worker.answer(), worker.step()
    t.calls += len(names)
    t.expect(outcomes == ("{'ok'}", "ok") and t.north.list("hers")[0] == names, "the slow mount loses nothing", outcomes)


@story("PR104", "--both-kinds")
def inode_numbers_stay_apart_through_failovers(grid, t):
    """Of 1,200 random numbers, two share 32 bits once in 6,000 runs. Two such pairs are no chance."""
    def make(name):
        door, keys = open_door(grid, name), [f"{turn}-{name}/{i}" for i in range(100)]
        os.mkdir(door.path(f"{turn}-{name}"))
        for key in keys:
            door.save(key, b"")
        return {key: os.stat(door.path(key)).st_ino for key in keys}

    numbers = {}
    for turn in range(3):
        for made in at_once(make, grid.mounts).values():
            numbers.update(made)
        grid.lab("start", fail_over(grid, t))
        t.need(grid.healthy(), f"a healthy grid after failover {turn + 1}")
    t.calls += 4 * len(numbers)
    for form, convert in ("whole", int), ("as doubles", float), ("in 32 bits", lambda n: n % (1 << 32)):
        shared = len(numbers) - len(set(map(convert, numbers.values())))
        t.expect(shared <= (form == "in 32 bits"), f"{len(numbers)} numbers differ {form}", shared)
    for flags, mask in ([], -1), (["--ino32"], (1 << 32) - 1):
        with t.own_mount(SOUTH, *flags) as door:
            listed = {f"{folder}/{entry.name}": entry.inode() for folder in door.list(".")[0] for entry in os.scandir(door.path(folder))}
            wrong = [key for key, number in numbers.items() if not number & mask == listed.get(key) == os.stat(door.path(key)).st_ino]
        t.expect(not wrong, f"a new mount with the flags {flags} lists and shows the same numbers", wrong[:5])


@story("PR105")
def an_acl_is_copied_at_a_centre_that_lacks_its_user(grid, t):
    def acl(user):
        entries = [(1, 6, -1), (2, 4, user), (4, 0, -1), (0x10, 4, -1), (0x20, 0, -1)]
        return struct.pack("<I", 2) + b"".join(struct.pack("<HHI", kind, rights, number % (1 << 32)) for kind, rights, number in entries)

    attribute = "system.posix_acl_access"
    add_users(grid)
    for words in "centre add harwell", "centre map harwell ada 501", "credential issue centre/harwell":
        grid.must(*words.split())
    with acting_as(ADA):
        t.north.save("original", contents("hers", 100))
        os.setxattr(t.north.path("original"), attribute, acl(BOB))
    with t.own_mount(SOUTH, "--credential", "harwell") as door, acting_as(501):
        shown = os.getxattr(door.path("original"), attribute)
        t.expect(shown == acl(BOB + (1 << 31)), "the centre shows the user's stand-in", shown.hex())
        os.seteuid(0)
        fail_over(grid, t)
        os.seteuid(501)
        door.save("copy", contents("hers", 100))
        os.setxattr(door.path("copy"), attribute, shown)
    seen = os.getxattr(t.south.path("copy"), attribute) == acl(BOB), grid.cli("cat", "--credential", "bob", f"twinfs:/{TOP}/copy").returncode
    t.expect(seen == (True, 0), "written back after a failover, the entry names that user, who can read the copy", seen)


@story("PR18")
def busy_directories_are_removed_while_their_mount_is_frozen(grid, t):
    """A path that leaves a directory by `..` asks that directory nothing, so only the step into it can show that it has gone."""
    stop = grid.scratch + "/stop"

    def pass_through(folders):
        while True:
            latest = 0
            while not os.path.exists(stop):
                for folder in sorted(folders * 2):
                    with contextlib.suppress(OSError):
                        began = now()
                        os.stat(t.south.path(folder + "/../file"))
                        latest = began
            yield latest

    shares = {f"p{i}": [f"p{i}/d{j}" for j in range(20)] for i in range(24)}
    for parent in shares:
        os.mkdir(t.north.path(parent))
        t.north.save(parent + "/file", b"x")
    programs = {parent: Program(pass_through, folders) for parent, folders in shares.items()}
    for _ in range(12):
        at_once(lambda parent: [os.mkdir(t.north.path(folder)) for folder in shares[parent]], shares)
        for program in programs.values():
            program.begin()
        sleep(3)
        grid.lab("pause", SOUTH + "-mount")
        at_once(lambda parent: [os.rmdir(t.north.path(folder)) for folder in shares[parent]], shares)
        removed = now()
        grid.lab("resume", SOUTH + "-mount")
        sleep(0.7)
        open(stop, "w").close()
        latest = [float(program.answer()) for program in programs.values()]
        os.unlink(stop)
        t.need(all(latest), "calls that succeeded")
        late = [round(began - removed, 3) for began in latest if began > removed]
        t.expect(not late, "no call that begins after a directory has gone passes through it", late)
