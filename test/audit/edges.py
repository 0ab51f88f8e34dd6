"""Stories for promises that neither the load nor the other stories reach."""

import collections
import contextlib
import datetime
import hashlib
import hmac
import json
import os
import random
import signal
import socket
import ssl
import subprocess
import time
import tomllib
import urllib.parse

from doors import TOP, Dav, contents, identify, open_door, read_all, write_all
from grid import NORTH, SOUTH, Child, now, sleep, stores
from sequels import Program, at_once, mend, opened, step_all
from stories import MIB, story

ADA, BOB = 2001, 2002


def add_users(grid):
    for name, uid in ("ada", ADA), ("bob", BOB):
        grid.must("user", "add", name, "--uid", str(uid))
        grid.must("credential", "issue", "user/" + name)


@contextlib.contextmanager
def acting_as(user):
    os.setegid(user)
    os.seteuid(user)
    try:
        yield
    finally:
        os.seteuid(0)
        os.setegid(0)


@story("PR72")
def the_past_and_the_caches_are_private(grid, t):
    add_users(grid)
    os.mkdir(t.north.path("project"))
    grid.must("versions", "on", f"/{TOP}/project")
    with acting_as(ADA):
        for key in "opened-up", "deleted", "private":
            t.north.save("project/" + key, contents("secret", 200_000))
            os.chmod(t.north.path("project/" + key), 0o600)
        os.mkdir(t.north.path("closed"), 0o700)
        t.north.save("closed/file", contents("secret", 100))
        os.setxattr(t.north.path("project/private"), "user.note", b"secret")
    sleep(1.5)
    then = "@" + datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H.%M.%S.%f")[:-3] + "Z"
    sleep(1.5)
    with acting_as(ADA):
        t.north.save("project/opened-up", contents("public", 100))
        os.chmod(t.north.path("project/opened-up"), 0o666)
        t.north.delete("project/deleted")
    past = "project/.twinfs-versions/"
    keys = [past + name for name in t.north.list(past)[0]] + [f"{past}{then}/{name}" for name in ("opened-up", "deleted")]
    keys = [key for key in keys if t.read(t.north, key) == "secret"]
    t.need(len(keys) == 4, f"root sees two versions in two ways, not {keys}")
    bobs_gateway = open_door(grid, SOUTH + "-gateway", "bob")
    for when, fault in ("with no fault", ["heal"]), ("at a cut-off site", ["cut", NORTH, SOUTH]), ("after a failover", ["kill", NORTH]):
        mend(grid, t)
        grid.lab(*fault)
        t.need(fault == ["heal"] or grid.alone(), "single-site")
        for secrets, promise in (keys, "PR72"), (["project/private", "closed/file"], "PR83"):
            seen = {}
            for key in secrets:
                with acting_as(ADA):
                    hers = t.read(t.south, key)  # which fills the kernel's and the mount's caches
                with acting_as(BOB):
                    his = t.read(t.south, key)
                command = grid.cli("cat", "--credential", "bob", "--site", SOUTH, f"twinfs:/{TOP}/{key}").stdout
                seen[key] = hers, his, t.read(bobs_gateway, key), identify(command)
            t.expect(all(hers == "secret" and "secret" not in his for hers, *his in seen.values()), f"only the owner reads {len(secrets)} private things {when}", list(seen.values()), promise)
        with acting_as(BOB):
            names = t.south.list(past)[0] + t.south.list(past + then)[0]
            tries = [t.result(os.stat, t.south.path("closed/file")), t.result(os.listdir, t.south.path("closed")), t.result(os.chdir, t.south.path("closed")),
                     t.result(os.getxattr, t.south.path("project/private"), "user.note"), t.result(os.link, t.south.path("project/private"), t.south.path("his"))]
        t.expect(not any(name.startswith("deleted") for name in names), "another does not see a deleted file's name " + when, names)
        t.expect("ok" not in tries, "another cannot look into, or link, what is private " + when, tries, "PR83")


@story("PR73")
def strangers_knock_at_every_port(grid, t):
    t.north.save("page.html", b"<script>alert(1)</script>")
    with open(grid.env["TWINFS_CONFIG"], "rb") as file:
        tables = [entry for value in tomllib.load(file).values() for entry in (value if isinstance(value, list) else [value]) if isinstance(entry, dict)]
    ports = {entry["name"]: entry.get("listen") or entry["address"] for entry in tables if "address" in entry}
    t.need(len(ports) >= 15, f"the address of every node, not {ports}")
    epoch, dice = grid.status()["epoch"], random.Random(grid.seed)

    def knock(name, newest=ssl.TLSVersion.TLSv1_3, certificate=None, say=b"GET / HTTP/1.0\r\n\r\n"):
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        tls.check_hostname, tls.verify_mode, tls.maximum_version = False, ssl.CERT_NONE, newest
        if certificate:
            tls.load_cert_chain(certificate)
        t.calls += 1
        try:
            with socket.create_connection(ports[name].rsplit(":", 1), 20) as raw, tls.wrap_socket(raw) as connection:
                connection.settimeout(0.2 if certificate and len(say) > 100 else 20)
                connection.sendall(say)
                return "heard" if connection.recv(100) else "closed"
        except OSError as error:
            return getattr(error, "reason", None) or type(error).__name__

    def refused(seen):
        return not {"heard", "TimeoutError"} & set(seen.values())

    seen = at_once(lambda name: knock(name, ssl.TLSVersion.TLSv1_2), ports)
    t.expect(refused(seen), "no node speaks TLS 1.2", collections.Counter(seen.values()))
    servers = [name for name in ports if name not in grid.clients]
    seen = at_once(knock, servers)
    t.expect(refused(seen), "no server hears a client with no certificate", collections.Counter(seen.values()))
    add_users(grid)
    for _ in range(30):
        at_once(lambda name: knock(name, certificate=grid.dir + "/credentials/bob.pem", say=dice.randbytes(dice.randrange(101, 70_000))), ports)
    t.expect(t.result(t.south.save, "after", b"x") == "ok" and grid.status()["epoch"] == epoch, "a user's noise stops nothing", None, "PR81")
    orders = [("switchover", SOUTH), ("user", "add", "eve"), ("quota", "set", "user", "ada", "--bytes", "1"), ("credential", "revoke", "user/ada"),
              ("backup", grid.scratch + "/backup"), ("node", "drain", NORTH + "-store1"), ("mode", "single-site"), ("versions", "on", "/" + TOP)]
    obeyed = [order for order in orders if grid.cli(*order, "--credential", "bob", timeout=30).returncode == 0]
    obeyed += [role for role in ("guest", "witness", NORTH + "-store1", NORTH + "-gateway")
               if grid.cli("cat", f"twinfs:/{TOP}/page.html", "--credential", role, timeout=30).stdout]
    t.expect(not obeyed, "a user gives no orders, and other roles read no files", obeyed)

    gateway = open_door(grid, NORTH + "-gateway")
    gateway.get("page.html")
    headers = dict(gateway.headers)
    t.expect(headers["Content-Type"] == "application/octet-stream" and "sandbox" in headers["Content-Security-Policy"], "a stored page is not shown as one", None, "PR82")
    foreign = {"Origin": "https://evil.example", "Sec-Fetch-Site": "cross-site"}
    t.result(gateway.get, "page.html", foreign)
    readable = gateway.headers.get("Access-Control-Allow-Origin")
    changes = [t.result(gateway.put, "page.html", b"x", foreign), t.result(lambda: gateway.request("POST", "page.html", headers=foreign, query="?do=share&for=1h")),
               t.result(lambda: gateway.request("COPY", "pulled", headers={"Source": f"https://{gateway.host}/{TOP}/page.html"}))]
    t.expect(not readable and "ok" not in changes, "another origin reads and changes nothing, and no copy reaches an unlisted host", changes, "PR82")


@story("PR78")
def a_presigned_link_ends_with_its_key(grid, t):
    add_users(grid)
    key = json.loads(grid.must("s3", "key", "create", "--json", "--user", "ada"))
    with acting_as(ADA):
        t.north.save("shared", contents("shared", 100))
        t.north.save("private", contents("private", 100))

    def follow(name, signed_for, method="GET", age=0):
        door, stamp = Dav(SOUTH + "-s3", grid.s3[SOUTH + "-s3"], grid.dir + "/credentials"), time.strftime("%Y%m%dT%H%M%SZ", time.gmtime(time.time() - age))
        scope = f"{stamp[:8]}/twinfs/s3/aws4_request"
        query = urllib.parse.urlencode({"X-Amz-Algorithm": "AWS4-HMAC-SHA256", "X-Amz-Credential": f"{key['id']}/{scope}", "X-Amz-Date": stamp,
                                        "X-Amz-Expires": 600, "X-Amz-SignedHeaders": "host"})
        canonical = "\n".join(["GET", f"/{TOP}/{signed_for}", query, "host:" + door.host, "", "host", "UNSIGNED-PAYLOAD"])
        secret = ("AWS4" + key["secret"]).encode()
        for part in *scope.split("/"), f"AWS4-HMAC-SHA256\n{stamp}\n{scope}\n{hashlib.sha256(canonical.encode()).hexdigest()}":
            secret = hmac.digest(secret, part.encode(), "sha256")
        return t.result(lambda: door.request(method, name, query=f"?{query}&X-Amz-Signature={secret.hex()}"))

    t.need(follow("shared", "shared") == "ok", "a link that works")
    os.symlink("private", t.north.path("planted"))
    tries = [follow("private", "shared"), follow("shared", "shared", "DELETE"), follow("shared", "shared", age=700), follow("planted", "planted")]
    t.expect("ok" not in tries, "it gives no other file, no other method, nothing once expired, and follows no symbolic link", tries)
    grid.must("s3", "key", "revoke", key["id"], "--user", "ada")
    tries = [follow("shared", "shared")]
    grid.lab("kill", NORTH)
    t.need(grid.alone(SOUTH), "single-site")
    t.expect((tries := tries + [follow("shared", "shared")]) == ["EACCES"] * 2, "it ends with its key, also after a failover", tries)


@story("PR52", "--both-kinds")
def signals_and_failovers_meet_programs_that_make_files(grid, t):
    """A timer's signal comes every 5 ms. Each file is removed at once, so that its number could be given again."""
    def make(door):
        signal.signal(signal.SIGALRM, lambda *_: None)
        signal.setitimer(signal.ITIMER_REAL, 0.005, 0.005)
        end, errors, numbers, path = now() + 30, collections.Counter(), [], door.path(door.name)
        while now() < end:  # Python would hide an EINTR from `open`, but not from these
            for act, *args in (os.mkdir, path), (lambda: numbers.append(os.stat(path).st_ino),), (os.rename, path, path + "2"), (os.rmdir, path + "2"):
                errors[t.result(act, *args)] += 1
        signal.setitimer(signal.ITIMER_REAL, 0)
        yield json.dumps([errors, numbers])

    programs = [Program(make, open_door(grid, name)) for name in grid.mounts]
    for program in programs:
        program.begin()
    for victim in NORTH + "-meta1", NORTH, SOUTH:
        sleep(3)
        grid.lab("kill", victim)
        sleep(4)
        grid.lab("start", victim)
        t.need(grid.healthy(), "a healthy grid")
        sleep(2)
    results = [json.loads(program.answer()) for program in programs]
    errors, numbers = sum((collections.Counter(r[0]) for r in results), collections.Counter()), [n for r in results for n in r[1]]
    t.calls += errors.total()
    t.expect(set(errors) == {"ok"}, "no change is interrupted, or fails", dict(errors))
    t.expect(len(set(numbers)) == len(numbers), "no inode number is used twice", len(numbers), "PR53")


@story("PR51", "", "grace=2s")
def open_files_outlast_a_long_cut(grid, t):
    """Each loses its name at the other site, before the cut or during it."""
    def keep(key):
        with opened(t.south.path(key), os.O_RDWR) as fd:
            yield "ready"
            seen = []
            outcome = t.result(lambda: (seen.append(identify(read_all(fd))), write_all(fd, b"more"), os.fsync(fd)))
            yield f"{outcome} {seen == [key]}"

    fates = {"unlinked": t.north.delete, "replaced": lambda key: t.north.put(key, b"new")}
    keys = [f"{fate}-{when}-{size}" for fate in fates for when in ("before", "during") for size in (100, 3 * MIB)]
    for key in keys:
        t.north.save(key, contents(key, int(key.split("-")[2])))
    programs = {key: Program(keep, key) for key in keys}
    step_all(programs)
    for when in "before", "during":
        for key in keys:
            if when in key:
                fates[key.split("-")[0]](key)
        grid.lab("cut", NORTH, SOUTH)
    sleep(45)
    grid.lab("kill", NORTH + "-meta1")
    grid.lab("start", NORTH + "-meta1")
    sleep(15)
    mend(grid, t)
    sleep(5)
    t.expect(set((seen := step_all(programs)).values()) == {"ok True"}, "they can be read and written after a minute", seen)


@story("PR70")
def a_tree_is_rolled_back_through_a_failover(grid, t):
    def snapshot():
        return {f"{at}/{name}": open(f"{at}/{name}", "rb").read() if name in files else None for at, folders, files in os.walk(top) for name in folders + files}

    def mark():
        sleep(1.5)
        stamp = datetime.datetime.now(datetime.UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z")
        sleep(1.5)
        return stamp, snapshot()

    def churn(round):
        for step in range(40):
            state = snapshot()
            files, folders = [p for p in state if state[p] is not None], [top] + [p for p in state if state[p] is None]
            fresh, data = f"{dice.choice(folders)}/{dice.choice('abcdefgh')}", contents(f"{round}.{step}", dice.choice([100, 100_000]))
            file = dice.choice(files or [fresh])
            save = lambda path, flags: t.south.save(os.path.relpath(path, t.south.root), data, flags)
            t.result(*dice.choice([(os.mkdir, fresh), (save, fresh, os.O_CREAT), (save, fresh, os.O_CREAT), (save, file, os.O_TRUNC), (save, file, os.O_APPEND),
                                   (os.unlink, file), (os.rename, file, fresh), (os.rename, dice.choice(folders[1:] or [file]), fresh), (os.rmdir, dice.choice(folders[1:] or [file]))]))

    dice, marks = random.Random(grid.seed), []
    os.mkdir(top := t.south.path("project"))
    grid.must("versions", "on", f"/{TOP}/project")
    for round in range(3):
        churn(round)
        marks.append(mark())
    for (stamp, wanted), victim in zip([marks[0], marks[2], marks[1]], [NORTH + "-meta1", NORTH, SOUTH + "-store1"]):
        breaking = Child(lambda: (sleep(0.3), grid.lab("kill", victim)))
        done = grid.cli("versions", "rollback", f"/{TOP}/project", "--to", stamp)
        breaking.ended(30)
        seen = snapshot()
        differ = sorted(p[len(top):] for p in {*seen, *wanted} if seen.get(p, 0) != wanted.get(p, 0))
        t.expect(not differ and not done.returncode, f"the tree is as it was, though {victim} dies", dict(files=len(wanted), differ=differ, said=done.stderr.decode()[-300:]))
        grid.lab("start", victim)
        t.need(grid.healthy(), "a healthy grid")


@story("PR87", "", "grace=2s")
def a_store_is_removed_and_defaults_and_copies_hold(grid, t):
    add_users(grid)
    grid.must("quota", "default", "user", "--bytes", "100KiB")
    grid.must("quota", "set", "user", "bob", "--bytes", "1MiB")
    outcomes = []
    for user in ADA, BOB, 0:
        with acting_as(user):
            outcomes.append(t.result(t.south.save, f"of-{user}", bytes(300_000)))
    t.expect(outcomes == ["EDQUOT", "ok", "ok"], "a default binds those with no limit of their own, but not root", outcomes, "PR67")

    os.mkdir(source := grid.scratch + "/source")
    keys, dice = [f"file-{i}" for i in range(60)], random.Random(grid.seed)
    for key in keys:
        with opened(f"{source}/{key}", os.O_WRONLY | os.O_CREAT) as fd:
            write_all(fd, contents(key, dice.choice([1000, 100_000, 3 * MIB])))
            os.fchmod(fd, 0o600)
    grid.lab("link", "--mbit", "60")
    command = [grid.binary, "sync", source, f"twinfs:/{TOP}/copy"]
    for seconds in 1, 3, 4:
        with contextlib.suppress(subprocess.TimeoutExpired):
            subprocess.run(command, env=grid.env, capture_output=True, timeout=seconds)
        there = [name for name in t.south.list("copy")[0] if name in keys]
        t.expect(all(t.read(t.south, "copy/" + key) == key and os.stat(t.south.path("copy/" + key)).st_mode & 0o777 == 0o600 for key in there),
                 "a sync that is killed leaves only whole files, no more open than they were", len(there), "PR63")
    grid.lab("link", "--mbit", "0")
    grid.must(*command[1:])
    t.need(grid.healthy(), "a healthy grid")

    victim = stores(SOUTH)[0]
    grid.lab("kill", NORTH)
    t.need(grid.alone(SOUTH), "single-site")
    t.expect(grid.cli("node", "remove", victim, timeout=30).returncode != 0, "a store with the last copies in reach is not removed")
    grid.lab("start", NORTH)
    t.need(grid.healthy(), "a healthy grid")
    grid.must("node", "drain", victim)
    grid.must("node", "remove", victim)
    grid.lab("wipe", victim, NORTH)
    seen = at_once(lambda key: t.read(t.south, "copy/" + key), keys)
    t.expect(all(k == v for k, v in seen.items()), "its site has every file once it has been drained and removed", {k: v for k, v in seen.items() if k != v})
