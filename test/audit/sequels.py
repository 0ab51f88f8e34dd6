"""Stories made of the kinds of request and fault behind bugs that the random load never met. Each tries many ways at once."""

import collections
import contextlib
import fcntl
import mmap
import os
import random
import re
import shutil
import socket
from concurrent.futures import ThreadPoolExecutor

from doors import TOP, close_quietly, contents, identify, open_door, read_all, send_all, write_all
from grid import NORTH, SITES, SOUTH, WITNESS, Child, now, other, sleep, stores
from stories import MIB, story


class Program:
    """Runs steps, a generator, in a process of its own, one step at a time. Whatever it has open is not closed by the story's children."""

    def __init__(self, steps, *args):
        self.near, far = socket.socketpair()

        def run():
            going = steps(*args)
            while far.recv(1):
                far.sendall(f"{next(going)}\n".encode())

        self.child, self.answers = Child(run), self.near.makefile()
        far.close()

    def begin(self):
        self.near.send(b".")

    def answer(self):
        return self.answers.readline().strip() or "died"

    def step(self):
        self.begin()
        return self.answer()


def step_all(programs):
    for program in programs.values():
        program.begin()
    return {name: program.answer() for name, program in programs.items()}


@contextlib.contextmanager
def opened(path, flags):
    fd = os.open(path, flags, 0o666)
    try:
        yield fd
    finally:
        close_quietly(fd)


def at_once(act, items):
    with ThreadPoolExecutor(len(items)) as pool:
        return dict(zip(items, pool.map(act, items)))


def mend(grid, t):
    grid.lab("heal")
    t.need(grid.healthy(), "a healthy grid")


@story("PR1", "--both-kinds")
def a_file_from_an_outage_is_vouched_for_and_its_site_is_lost(grid, t):
    """The files are still owed to a site that has just returned. Each is then synced or closed by a program that did not write it."""
    def through(flags, act):
        def vouch(path):
            fd = os.open(path, flags)
            act(fd)
            os.close(fd)
        return vouch

    def msync(fd):
        with mmap.mmap(fd, 0) as pages:
            pages[0:1] = b"["
            pages.flush()

    ways = {"fsync": through(os.O_RDONLY, os.fsync), "fdatasync": through(os.O_RDONLY, os.fdatasync), "close": through(os.O_WRONLY, lambda fd: None),
            "msync": through(os.O_RDWR, msync), "O_SYNC": through(os.O_WRONLY | os.O_SYNC, lambda fd: os.write(fd, b"[")),
            "ftruncate": through(os.O_WRONLY, lambda fd: os.ftruncate(fd, os.fstat(fd).st_size))}
    doors = {name: open_door(grid, name) for name in grid.mounts}
    for together in ("fsync", "fdatasync", "close"), ("msync",), ("O_SYNC", "ftruncate"):  # one that waits would give repair time for the others
        cases = {f"{way}-{door}-{size}": (way, door, size) for way in together for door in doors for size in (900, 600_000)}
        grid.lab("kill", SOUTH)
        t.need(grid.alone(NORTH), "single-site")
        for key, (_, _, size) in cases.items():
            t.north.save(key, contents(key, size))
        grid.lab("link", "--mbit", "8")
        grid.lab("start", SOUTH)
        t.need(before := grid.in_sync(), "two-site")
        sleep(1)  # for the mounts to hear of that
        outcomes = at_once(lambda key: t.result(ways[cases[key][0]], doors[cases[key][1]].path(key)), cases)
        after = grid.status()
        grid.lab("kill", NORTH, *grid.mounts)
        t.need(after["mode"] == "two-site" and after["events"] == before["events"], "both sites up throughout")
        t.expect(set(outcomes.values()) == {"ok"}, "every call succeeds", {k: v for k, v in outcomes.items() if v != "ok"}, "PR16")
        grid.lab("link", "--mbit", "0")
        grid.lab("start", *grid.mounts)
        seen = at_once(lambda key: t.read(t.south, key), [key for key in cases if outcomes[key] == "ok"])
        t.expect(all(k == v for k, v in seen.items()), f"the other site has all that {', '.join(together)} vouched for",
                 dict(owed=before["single_site_files"], lost={k: v for k, v in seen.items() if k != v}))
        grid.lab("start", NORTH)
        t.need(grid.healthy(), "a healthy grid")


@story("PR44", "--both-kinds")
def one_program_fails_to_save_and_another_syncs(grid, t):
    """As in a database, the writer exits without looking at its close. The other's fsync may succeed only if the bytes are there."""
    old, new = contents("old", 1000), contents("new", 300_000)

    def writer(path, how):
        fd = os.open(path, os.O_RDWR)
        if how == "mapping":
            pages = mmap.mmap(fd, 0)
            bytes(pages)
        yield "ready"
        yield t.result(pages.write, new) if how == "mapping" else t.result(write_all, fd, new)
        os._exit(0)

    def syncer(path, when):
        fd = os.open(path, os.O_RDWR if when == "before" else os.O_RDONLY) if when != "after" else None
        yield "ready"
        yield t.result(os.fsync, os.open(path, os.O_RDWR) if fd is None else fd)

    os.mkdir(t.north.path("project"))
    set_limit = lambda size: grid.must("quota", "set", "project", f"/{TOP}/project", "--bytes", size)
    faults = {"a quota": (lambda: set_limit("1"), lambda: set_limit("none")),
              "full stores": (lambda: (grid.lab("disk", "fill", *stores(NORTH)), sleep(3)), lambda: (grid.lab("disk", "mend", *stores(NORTH)), sleep(3))),
              "a cut": (lambda: grid.lab("cut", NORTH, SOUTH), lambda: grid.lab("heal"))}
    for number, (fault, (begin, end)) in enumerate(faults.items()):
        cases = {f"project/{number}-{door}-{how}-{when}": (open_door(grid, door), how, when)
                 for door in (SOUTH + "-mount", SOUTH + "-behind") for how in ("write", "mapping") for when in ("before", "reading", "after")}
        for key in cases:
            t.north.save(key, old)
            os.truncate(t.north.path(key), len(new))
        writers = {key: Program(writer, door.path(key), how) for key, (door, how, _) in cases.items()}
        syncers = {key: Program(syncer, door.path(key), when) for key, (door, _, when) in cases.items()}
        step_all(syncers), step_all(writers)
        written = step_all(writers)
        begin()
        step_all(writers)
        t.need(all(w.child.ended(90) for w in writers.values()), "writers that exit")
        end()
        t.need(grid.healthy(), "a healthy grid")
        synced = step_all(syncers)
        wrong = [key for key in cases if written[key] == synced[key] == "ok" and t.read(t.north, key) != "new"]
        t.expect(not wrong, f"after {fault}, an fsync succeeds only if the bytes are saved", dict(wrong=wrong, synced=collections.Counter(synced.values())))
        t.calls += 4 * len(cases)
        for program in syncers.values():
            program.child.kill()


@story("PR24", "--centres 1")
def writers_are_killed_in_a_cut_and_others_save_later(grid, t):
    """Each is killed while its change waits behind a cut. Over 4 s after its end, the job is run again at the other site."""
    late = contents("late", 200_000)
    on_mounts = {"overwrite": lambda d, key: d.save(key, late), "in-place": lambda d, key: d.save(key, late[:900], 0),
                 "append": lambda d, key: d.save(key, b"late", os.O_APPEND), "truncate": lambda d, key: os.truncate(d.path(key), 10),
                 "rename": lambda d, key: os.rename(d.path(key + "-source"), d.path(key)), "unlink": lambda d, key: d.delete(key),
                 "chmod": lambda d, key: os.chmod(d.path(key), 0o600), "rename-away": lambda d, key: os.rename(d.path(key), d.path(key + "-away"))}
    elsewhere = {"put": lambda d, key: d.put(key, late), "small-put": lambda d, key: d.put(key, late[:900]), "delete": lambda d, key: d.delete(key)}
    dice = random.Random(grid.seed)
    for number, cuts in enumerate([[(NORTH, SOUTH)], [(SOUTH, NORTH, "--one-way")], [(NORTH, SOUTH, "--one-way")]]):
        home = grid.status()["lease_site"]
        names = {SITES[0]: home, SITES[1]: other(home)}
        ways = [(names[SOUTH] + "-mount", on_mounts), ("centre-mount", on_mounts), (names[SOUTH] + "-gateway", elsewhere), (names[SOUTH] + "-s3", elsewhere)]
        cases = {f"{number}-{door}-{way}": (open_door(grid, door), act) for door, acts in ways for way, act in acts.items()}
        for key in cases:
            os.mkdir(t.north.path(key))  # the kernel lets one change at a time into a directory
            for name in "f", "f-source":
                t.north.save(f"{key}/{name}", contents("first", 900))

        def job(key, door, act):
            yield t.read(door, key)
            yield t.result(act, door, key)

        programs = {key: Program(job, key + "/f", *case) for key, case in cases.items()}
        step_all(programs)
        for cut in cuts + [("centre", NORTH)]:
            grid.lab("cut", *(names.get(word, word) for word in cut))
        for program in programs.values():
            program.begin()
        sleep(dice.uniform(0.3, 1.5))
        for program in programs.values():
            os.kill(program.child.pid, 9)
        end = now() + 3
        gone = [key for key, program in programs.items() if program.child.ended(max(0, end - now()))]
        sleep(5)
        t.need(status := grid.alone(), "single-site")
        rerun = open_door(grid, status["lease_site"] + "-mount")

        def again(key):
            rerun.save(key + "/f", contents("rerun", 900))
            os.chmod(rerun.path(key + "/f"), 0o664)

        saved = [key for key, outcome in at_once(lambda key: t.result(again, key), gone).items() if outcome == "ok"]
        mend(grid, t)
        sleep(5)
        seen = {key: t.read(t.north, key + "/f") for key in saved}
        wrong = {k: v for k, v in seen.items() if v != "rerun" or os.stat(t.north.path(k + "/f")).st_mode & 0o777 != 0o664}
        t.expect(not wrong, f"no killed change undoes a later save, after `cut {' '.join(cuts[0])}`", dict(wrong=wrong, judged=len(saved), of=len(cases)))


def read_by(how, fd):
    """The whole of an open file."""
    if how == "sendfile":
        return send_all(fd)
    if how == "splice":
        data, (out, into) = b"", os.pipe()
        while moved := os.splice(fd, into, 65536, offset_src=len(data)):
            data += os.read(out, moved)
        os.close(out), os.close(into)
        return data
    if how == "mapping":
        size = os.fstat(fd).st_size
        with mmap.mmap(fd, size, prot=mmap.PROT_READ) if size else contextlib.nullcontext(b"") as pages:
            return bytes(pages)
    os.lseek(fd, 0, os.SEEK_SET)
    return read_all(fd)


@story("PR45", "--mounts 2 --both-kinds")
def files_shrink_and_grow_under_their_readers(grid, t):
    """No byte that is written is zero. Some readers wait for each close, and must then see just that; others never stop, and must see no zero."""
    doors, end, wrong = [open_door(grid, name) for name in grid.mounts], now() + 45, []
    refreshes = {"open": None, "fstat": os.fstat, "fsync": os.fsync, "flock": lambda fd: (fcntl.flock(fd, fcntl.LOCK_SH), fcntl.flock(fd, fcntl.LOCK_UN)), "O_DIRECT": lambda fd: None,
                 "stat": lambda fd: os.stat(os.readlink(f"/proc/self/fd/{fd}")), "the end again": lambda fd: [os.pread(fd, 1, 1 << 30) for _ in range(2)]}

    def follow(path, how):
        with opened(path, os.O_RDONLY) as fd:
            while now() < end:
                t.calls += 1
                if 0 in (data := read_by(how, fd)):
                    wrong.append(dict(path=path, how=how, zero_at=data.index(0), zeros=data.count(0), size=len(data)))
                sleep(0.02)

    def change(number):
        dice, key, model = random.Random(f"{grid.seed} {number}"), f"file-{number}", b""
        t.north.save(key, b"")
        reader = doors[number % len(doors)]
        with ThreadPoolExecutor(2) as pool, opened(reader.path(key), os.O_RDONLY) as kept, opened(reader.path(key), os.O_RDONLY | os.O_DIRECT) as direct:
            followers = [pool.submit(follow, reader.path(key), how) for how in ("read", "sendfile")[:number % 3]]
            while now() < end:
                door, data = dice.choice(doors), bytes([dice.randrange(1, 256)]) * dice.choice([1, 100, 4096, 5000, 70_000, 200_000])
                act = dice.choice(["append", "append", "overwrite", "shrink", "patch"])
                if act == "shrink":
                    os.truncate(door.path(key), len(model := model[:dice.randrange(len(model) + 1)]))
                else:
                    door.save(key, data, {"append": os.O_APPEND, "overwrite": os.O_TRUNC, "patch": 0}[act])
                    model = {"append": model + data, "overwrite": data, "patch": data + model[len(data):]}[act]
                refresh, how = dice.choice(list(refreshes)), dice.choice(["read", "sendfile", "splice", "mapping"])
                if refresh == "open":
                    with opened(reader.path(key), os.O_RDONLY) as fd:
                        seen = read_by(how, fd)
                else:
                    refreshes[refresh](kept)
                    seen = read_by(how := "read", direct) if refresh == "O_DIRECT" else read_by(how, kept)
                t.calls += 2
                if seen != model:
                    wrong.append(dict(key=key, act=act, writer=door.name, reader=reader.name, refresh=refresh, how=how, size=len(seen), wanted=len(model), zeros=seen.count(0)))
            for follower in followers:
                follower.result()

    def break_servers():
        for victim in NORTH + "-meta1", SOUTH + "-store1", NORTH + "-meta2":
            sleep(8)
            grid.lab("kill", victim)
            grid.lab("start", victim)
            grid.healthy()

    def one_file(number):  # a process each, since a fault in a mapping holds up all of Python's threads
        outcome = t.result(change, number)
        grid.note("calls", count=t.calls)
        t.expect(not wrong, f"readers of file-{number} see the last close, and no byte that was never written", dict(cases=len(wrong), first=wrong[:3]))
        t.expect(outcome == "ok", "no call fails", outcome, "PR10")

    children = [Child(break_servers)] + [Child(one_file, number) for number in range(9)]
    t.expect(all(child.ended(200) and not child.status for child in children), "every program runs to its end", [child.status for child in children])


@story("PR29", "--both-kinds")
def changes_go_through_a_path_that_moved_during_a_cut(grid, t):
    """`latest` led to `old`, and is pointed at `new` behind the cut. Programs at the cut-off site then change things through it, until after the heal."""
    ways = {"rename": lambda top: os.rename(top + "/latest/f", top + "/old/best"), "rename-within": lambda top: os.rename(top + "/latest/f", top + "/latest/g"),
            "rename-to-itself": lambda top: os.rename(top + "/latest/f", top + "/old/f"), "link": lambda top: os.link(top + "/latest/f", top + "/old/best"),
            "unlink": lambda top: os.unlink(top + "/latest/f"), "truncate": lambda top: os.truncate(top + "/latest/f", 0),
            "chmod": lambda top: os.chmod(top + "/latest/f", 0o600), "mkdir": lambda top: os.mkdir(top + "/latest/d"),
            "setxattr": lambda top: os.setxattr(top + "/latest/f", "user.a", b"1"), "symlink": lambda top: os.symlink("f", top + "/latest/l"),
            "create": lambda top: os.close(os.open(top + "/latest/n", os.O_WRONLY | os.O_CREAT, 0o666)),
            "overwrite": lambda top: os.close(os.open(top + "/latest/f", os.O_WRONLY | os.O_TRUNC))}

    def lay_out(top, kind):
        for name in "old", "new":
            os.makedirs(f"{top}/{name}")
            with open(f"{top}/{name}/f", "w") as file:
                file.write(name)
        os.symlink("old", top + "/latest") if kind == "link" else os.rename(top + "/old", top + "/latest")

    def repoint(top, kind):
        os.unlink(top + "/latest") if kind == "link" else os.rename(top + "/latest", top + "/old")
        os.symlink("new", top + "/latest") if kind == "link" else os.rename(top + "/new", top + "/latest")

    def describe(top):
        paths = sorted(f"{at}/{name}" for at, folders, files in os.walk(top) for name in folders + files)
        return [(p[len(top):], os.lstat(p).st_mode, *((open(p).read(), "user.a" in os.listxattr(p)) if os.path.isfile(p) else ())) for p in paths]

    def job(top, act):
        yield describe(top) and "ready"
        end = now() + 100
        while (outcome := t.result(act, top)) in ("EROFS", "ENOENT", "ESTALE") and now() < end:
            sleep(0.02)
        yield outcome

    for number, wait in enumerate([0.2, 7]):
        t.need(grid.status()["lease_site"] == NORTH, "the lease at " + NORTH)
        cases = {f"{number}-{door}-{kind}-{way}": (open_door(grid, door), kind, way) for door in (SOUTH + "-mount", SOUTH + "-behind") for kind in ("link", "folder") for way in ways}
        at_once(lambda key: lay_out(t.north.path(key), cases[key][1]), cases)
        programs = {key: Program(job, door.path(key), ways[way]) for key, (door, _, way) in cases.items()}
        step_all(programs)
        grid.lab("cut", NORTH, SOUTH)
        t.need(grid.alone(NORTH), "single-site")
        at_once(lambda key: repoint(t.north.path(key), cases[key][1]), cases)
        for program in programs.values():
            program.begin()
        sleep(wait)
        mend(grid, t)
        outcomes, wrong = {key: program.answer() for key, program in programs.items()}, {}
        for key, (_, kind, way) in cases.items():
            lay_out(model := f"{grid.scratch}/{key}", kind)
            repoint(model, kind)
            before, _, after, seen = describe(model), ways[way](model), describe(model), describe(t.north.path(key))
            if seen != after and (outcomes[key] == "ok" or seen != before):
                wrong[key] = outcomes[key], seen
            programs[key].child.kill()
        t.calls += len(cases)
        t.expect(not wrong, "each change is made where the path now leads, or fails", dict(wrong=wrong, outcomes=collections.Counter(outcomes.values())))


@story("PR61")
def moves_and_copies_are_refused_and_repeated(grid, t):
    gateways, dice = [open_door(grid, site + "-gateway") for site in SITES], random.Random(grid.seed)

    def send(method, source, target, gateway=gateways[0], **headers):
        door = open_door(grid, gateway.name)
        return t.result(lambda: door.request(method, source, headers={"Destination": f"https://{door.host}/{TOP}/{target}", **headers}))

    def plant(top, tag, count=12):
        os.makedirs(t.north.path(top + "/sub"))
        at_once(lambda i: t.north.save(f"{top}/{'sub/' * (i % 2)}{i}", contents(tag, 20_000)), range(count))

    def tree(top):
        return dict(collections.Counter(t.read(t.south, os.path.relpath(f"{at}/{name}", t.south.root)) for at, _, names in os.walk(t.south.path(top)) for name in names))

    plant("source", "source", 24), plant("project/target", "target")
    os.symlink("source", t.north.path("alias"))
    grid.must("quota", "set", "project", f"/{TOP}/project", "--bytes", "300KiB")
    for request in [("COPY", "source", "project/target"), ("MOVE", "source", "project/target"), ("MOVE", "absent", "project/target"), ("COPY", "absent", "project/target"),
                    ("MOVE", "source", "alias/sub"), ("COPY", "alias/sub", "source"), ("MOVE", "source/sub", "source"), ("MOVE", "source/0", "alias/0")]:
        outcome = send(*request)
        seen = tree("source"), tree("project")
        t.expect(outcome != "ok" and seen == ({"source": 24}, {"target": 12}), f"`{' '.join(request)}` is refused, and changes nothing", (outcome, seen), "PR25")
    for number, fault in enumerate([None, None, ("kill", NORTH + "-meta1"), ("kill", NORTH + "-meta2"), ("cut", NORTH, SOUTH), ("kill", NORTH)]):
        for method in "MOVE", "COPY":
            plant(f"{method}-{number}", "source"), plant(f"{method}-{number}-to", "target")
        breaking = Child(lambda: fault and (sleep(dice.uniform(0, 0.3)), grid.lab(*fault)))
        requests = [(method, i) for method in ("MOVE", "COPY") for i in range(4)]
        outcomes = at_once(lambda r: (sleep(dice.uniform(0, 0.3)), send(r[0], f"{r[0]}-{number}", f"{r[0]}-{number}-to", gateways[r[1] % 2]))[1], requests)
        breaking.ended(30)
        grid.lab("start", NORTH)
        mend(grid, t)
        for method in "MOVE", "COPY":
            answers, source, target = [v for k, v in outcomes.items() if k[0] == method], tree(f"{method}-{number}"), tree(f"{method}-{number}-to")
            whole = {"source": 12}
            done = target == whole and source == (whole if method == "COPY" else {})
            t.expect(done or "ok" not in answers and source == whole and target == {"target": 12},
                     f"four of one {method} of a tree, through {fault}, leave it whole", dict(answers=answers, source=source, target=target))
            shutil.rmtree(t.north.path(f"{method}-{number}-to"))


@story("PR60")
def s3_copies_and_uploads_in_parts_meet_cuts(grid, t):
    north, south = (open_door(grid, site + "-s3") for site in SITES)

    data = contents("joined", 11 * MIB)
    for key in "parts", "source", "itself":
        north.put(key, contents("old", 300_000))
    upload = north.begin_upload("parts")
    parts = south.put_part("parts", upload, 1, data[:5 * MIB]) + north.put_part("parts", upload, 2, data[5 * MIB:10 * MIB])
    sleep(2)
    grid.lab("cut", NORTH, SOUTH)
    t.need(grid.alone(NORTH), "single-site")
    parts += north.put_part("parts", upload, 3, data[10 * MIB:])
    t.expect((outcome := t.result(south.complete_upload, "parts", upload, parts)) != "ok", "a cut-off site finishes no upload", outcome, "PR3")
    outcomes = [t.result(north.complete_upload, "parts", upload, parts) for _ in range(2)]
    t.expect(outcomes == ["ok", "ok"], "an upload is finished at the other, and a repeat says so too", outcomes)
    for key in "source", "itself":
        north.put(key, contents("new", 300_000))
    north.put("ballast", contents("ballast", 30 * MIB))
    grid.lab("link", "--mbit", "2")
    grid.lab("heal")
    t.need(grid.in_sync(), "two-site")
    grid.lab("cut", NORTH, SOUTH)
    t.need(grid.alone(NORTH), "single-site")
    seen = [t.read(door, "parts") for door in (south, t.south, open_door(grid, SOUTH + "-gateway"))]
    t.expect(not set(seen) & {"garbage", "part", "empty", "absent"}, "a site that lacks the last part shows a whole object, or fails", seen, "PR27")
    grid.lab("link", "--mbit", "0")

    def copy_until_done(target):
        door, end = open_door(grid, south.name), now() + 90
        source, headers = ("itself", {"x-amz-metadata-directive": "REPLACE", "x-amz-meta-a": "1"}) if target == "itself" else ("source", {})
        while (outcome := t.result(door.copy, source, target, headers)) != "ok" and now() < end:
            sleep(0.02)
        return outcome, t.read(t.north, target)

    healing = Child(lambda: (sleep(6), grid.lab("heal")))
    seen = at_once(copy_until_done, ["itself", *(f"copy-{i}" for i in range(6))])
    healing.ended(30)
    t.expect(set(seen.values()) == {("ok", "new")}, "a copy that is tried across a heal is of the newest object", seen, "PR29")

    t.need(grid.healthy(), "a healthy grid")
    copier = Child(lambda: [t.result(open_door(grid, south.name).copy, "itself", "itself", {"x-amz-metadata-directive": "REPLACE"}) for _ in range(10_000)])
    seen = [(north.put("itself", contents(f"v{i}", 100_000)), sleep(0.15), t.read(north, "itself"))[2] for i in range(40)]
    copier.kill()
    t.expect(seen == [f"v{i}" for i in range(40)], "a copy onto itself undoes no save", [s for i, s in enumerate(seen) if s != f"v{i}"], "PR20")

    keys = sorted(f"list/{a}{b}" for a in ("a", "a-", "a.b", "a0", "b") for b in ("_", "/x", "/x-/y", "/x0"))
    at_once(lambda key: open_door(grid, north.name).put(key, b"x"), keys)
    for version, field, mark in ({}, "marker", "Key"), ({"list-type": "2"}, "continuation-token", "NextContinuationToken"):
        listed, query = [], dict(version, prefix="list/", **{"max-keys": "3"})
        while query and len(listed) < 100:
            page = south.request("GET", "", query=query).decode()
            listed += re.findall("<Key>([^<]+)", page)
            query = "<IsTruncated>true" in page and dict(query, **{field: re.findall(f"<{mark}>([^<]+)", page)[-1]})
        t.expect(listed == keys, f"a listing by {field} is complete and in order", listed != keys and listed, "PR62")
    t.need(grid.said_safe(), "a safe grid")
    grid.lab("wipe", NORTH)
    t.expect((seen := t.read(south, "parts")) == "joined", "parts that went through two gateways are joined, at both sites", seen)


@story("PR19")
def a_site_returns_on_old_disks_beside_a_restarted_witness(grid, t):
    """The other site is out of reach. The witness has its own disk, or an empty one."""
    for number, (site, parted, witness) in enumerate([(NORTH, False, "kill"), (SOUTH, True, "kill"), (NORTH, True, "wipe"), (SOUTH, False, "wipe")]):
        door, key = open_door(grid, site + "-mount"), f"file-{number}"
        door.save(key, contents("old", 1000))
        t.need(grid.lab("save-disk", site) and grid.healthy(), "a backup")
        door.save(key, contents("new", 1000))
        sleep(3)  # limits.md: a witness may have missed the last second
        grid.lab("kill", other(site))
        if parted:
            t.need(grid.alone(site), "single-site")
        grid.lab(witness, WITNESS)
        grid.lab("rollback", site)
        grid.lab("kill", door.name)
        grid.lab("start", site, WITNESS)
        sleep(8)
        grid.lab("start", door.name)
        answers = []
        for reader in door, open_door(grid, site + "-gateway"):
            t.result(lambda: answers.append(reader.get(key)))
        seen, saved = [(identify(data), flag) for data, flag in answers], t.result(door.save, "other", b"x")
        t.expect(all(value == "new" or flag for value, flag in seen) and saved != "ok", f"old disks give no unflagged answer, and take no write ({parted=}, {witness=})", (seen, saved))
        if parted:  # a sole site's disks are gone, and the other cannot know that it saved nothing
            grid.lab("start", other(site))
            if not grid.in_sync(15):
                grid.must("promote", other(site), "--lose", site)
        grid.lab("start", other(site))
        t.need(grid.healthy(), "a healthy grid")
        t.expect((value := t.read(door, key)) == "new", "what both sites had is still there", value, "PR20")


@story("PR49", "--mounts 2")
def locks_are_held_through_a_forced_promotion(grid, t):
    """Locks are taken before and during an outage, whose history is then given up. If another then gets one, only that may save."""
    def holder(door, key, kind):
        fd = os.open(door.path(key), os.O_RDWR)
        lock = fcntl.flock if kind == "flock" else fcntl.lockf
        end = now() + 10
        while (outcome := t.result(lock, fd, fcntl.LOCK_EX | fcntl.LOCK_NB)) == "EAGAIN" and now() < end:
            sleep(0.1)
        yield outcome
        yield t.result(lambda: (os.pwrite(fd, contents(door.name, 100), 0), os.fsync(fd)))

    keys = {f"{when}-{kind}": kind for when in ("before", "during") for kind in ("flock", "fcntl")}
    for key in keys:
        t.north.save(key, contents("first", 100))
    first = {key: Program(holder, t.north, key, kind) for key, kind in keys.items()}
    t.need(all(first[key].step() == "ok" for key in keys if "before" in key), "locks")
    grid.lab("kill", SOUTH)
    t.need(grid.alone(NORTH), "single-site")
    t.need(all(first[key].step() == "ok" for key in keys if "during" in key), "locks")
    grid.lab("kill", NORTH)
    grid.lab("start", SOUTH)
    sleep(5)
    grid.must("promote", SOUTH, "--lose", NORTH)
    t.need(grid.alone(SOUTH), "single-site")
    second = {key: Program(holder, t.south, key, kind) for key, kind in keys.items()}
    saved = step_all({key: second[key] for key, outcome in step_all(second).items() if outcome == "ok"})
    t.need(saved, "a lock with a new holder")
    late = step_all(first)
    seen = {key: (saved[key], late[key], t.read(t.south, key)) for key in saved}
    t.expect(set(seen.values()) <= {("ok", "EIO", t.south.name)}, "only the new holder of a lock saves", seen)
    outcomes = [t.result(open_door(grid, name).save, "after", b"x") for name in grid.mounts]
    t.expect(set(outcomes) == {"ok"}, "every mount can save again", outcomes, "PR89")
