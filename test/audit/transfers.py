"""Stories of whole files on their way in and out: slow readers, third-party copies, `sync`, and a mount's cache."""

import collections
import hashlib
import http.client
import http.server
import os
import shutil
import ssl
import struct
import subprocess
import threading
import zlib

from doors import TOP, contents, identify, open_door
from edges import ADA, BOB, acting_as, add_users
from grid import NORTH, SERVERS, SOUTH, end_with_parent, metas, sleep, stores
from sequels import at_once, mend
from stories import MIB, story


@story("PR56", "", "grace=2s")
def slow_readers_outlast_the_generation_that_they_began(grid, t):
    """Each takes a few bytes, and waits while its file is changed. The Go client is tried only where there is a Go compiler."""
    size, programs = 48 * MIB, {"cat": lambda path: [grid.binary, "cat", "--site", SOUTH, "twinfs:" + path]}
    if shutil.which("go"):
        subprocess.run(["go", "build", "-o", reader := grid.scratch + "/reader", "testdata/reader.go"], cwd=os.path.dirname(os.path.abspath(__file__)), check=True)
        programs["go"] = lambda path: [reader, SOUTH, path]

    def begin(way, key):
        """Returns what finishes the read."""
        if way in programs:
            process = subprocess.Popen(programs[way](f"/{TOP}/{key}"), env=grid.env, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, preexec_fn=end_with_parent)
            head = process.stdout.read(100)
            return lambda: (identify(head + process.stdout.read()), "failed")[bool(process.wait())]
        door = open_door(grid, f"{SOUTH}-{way}")
        door.send = lambda method, target, _, headers: (target, headers)
        target, headers = door.request("GET", key)
        connection = http.client.HTTPSConnection(door.host, context=door.tls, timeout=120)
        connection.request("GET", target, headers=headers)
        head = (answer := connection.getresponse()).read(100)

        def finish():
            try:
                return identify(head + answer.read())
            except (OSError, http.client.HTTPException):
                return "failed"
        return finish

    def patch(key):
        with open(t.north.path(key), "r+b", 0) as file:
            for at in range(0, size, 4 * MIB):
                os.pwrite(file.fileno(), b"patch", at)

    changes = {"patched": patch, "cut": lambda key: os.truncate(t.north.path(key), MIB), "deleted": t.north.delete,
               "overwritten": lambda key: t.north.save(key, contents("new", 3 * MIB))}
    old = memoryview(contents("old", size))
    for number, victims in enumerate([[], [NORTH], stores(NORTH) + stores(SOUTH)]):
        keys = {f"{number}-{name}": change for name, change in changes.items()}
        for key in keys:
            t.north.save(key, old)
        readers = {(way, key): begin(way, key) for way in (*programs, "gateway", "s3") for key in keys}
        for key, change in keys.items():
            change(key)
        if victims:
            grid.lab("kill", *victims)
        sleep(10)
        seen = at_once(lambda case: readers[case](), readers)
        t.calls += len(seen)
        t.expect(set(seen.values()) <= ({"old", "failed"} if number == 2 else {"old"}), f"{', '.join(programs)}, GET and GetObject give one generation, with {victims} dead",
                 dict(collections.Counter(f"{way} {outcome}" for (way, _), outcome in seen.items())))
        grid.lab("start", *SERVERS)
        t.need(grid.healthy(), "a healthy grid")
        for key in keys:
            t.result(t.north.delete, key)


@story("PR61")
def third_party_copies_break_off_and_meet_cuts(grid, t):
    """The other server borrows a gateway's certificate. It breaks off, lies, or waits for a fault, as its path says."""
    data, pushed, halfway, go_on = contents("pulled", 6 * MIB), {}, threading.Event(), threading.Event()

    class Other(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_HEAD(self):
            self.send_response(200)
            self.send_header(*(("Transfer-Encoding", "chunked") if "chunk" in self.path else ("Content-Length", str(len(data)))))
            if "break" not in self.path:
                self.send_header("Digest", f"adler32={zlib.adler32(data) ^ ('lies' in self.path):08x}")
            self.end_headers()

        def do_GET(self):
            self.do_HEAD()
            self.wfile.write(b"%x\r\n%s\r\n" % (3 * MIB, data[:3 * MIB]) if "chunk" in self.path else data[:3 * MIB])
            self.close_connection = True
            if "waits" in self.path:
                halfway.set(), go_on.wait(60)
            if "break" not in self.path:
                self.wfile.write(data[3 * MIB:])

        def do_PUT(self):
            pushed[self.path] = identify(self.rfile.read(int(self.headers["Content-Length"])))
            self.send_response(201)
            self.send_header("Content-Length", "0")
            self.end_headers()

        def log_message(self, *_):
            pass

    credentials, tls = f"{grid.dir}/credentials/{NORTH}-gateway", ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(credentials + ".crt", credentials + ".key")
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Other)
    server.socket, server.handle_error = tls.wrap_socket(server.socket, server_side=True), lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    os.mkdir(authorities := grid.scratch + "/authorities")
    shutil.copy(credentials + ".crt", authorities + "/other.pem")
    with open(path := grid.env["TWINFS_CONFIG"]) as old, open(path + ".new", "w") as new:
        new.write(old.read().replace("[[gateway]]\n", f"[[gateway]]\ncopy_hosts = ['127.0.0.1:{server.server_port}']\ncopy_authorities = '{authorities}'\n"))
    os.rename(path + ".new", path)

    def copy(header, there, key):
        said = []
        outcome = t.result(lambda: said.append(open_door(grid, SOUTH + "-gateway").request("COPY", key, headers={header: f"https://127.0.0.1:{server.server_port}/{there}"})))
        return said[0].decode().strip().splitlines()[-1][:100] if said else outcome

    t.need(grid.until(lambda _: copy("Source", "whole", "control").startswith("success"), 30), "a pull: " + copy("Source", "whole", "control"))
    t.expect(t.read(t.north, "control") == "pulled", "a pull is saved whole")
    for there in "breaks", "breaks-between-chunks", "lies":
        t.north.save(there, contents("old", 1000))
        seen = copy("Source", there, there), t.read(t.north, there), copy("Source", there, "fresh"), t.read(t.north, "fresh")
        t.expect(seen[1::2] == ("old", "absent") and "success" not in str(seen), f"a pull from a server that {there} fails, and changes nothing", seen)
    for number, fault in enumerate([("kill", *metas(NORTH)[:1], stores(SOUTH)[0]), ("cut", NORTH, SOUTH), ("kill", NORTH)]):
        t.north.save(key := f"through-{number}", contents("old", 1000))
        halfway.clear(), go_on.clear()
        threading.Thread(target=lambda: (halfway.wait(30), grid.lab(*fault), go_on.set())).start()
        said = copy("Source", "waits", key)
        if fault[0] == "cut":
            t.need(grid.alone(NORTH), "single-site")
            t.north.save("control", contents("newer", 1000))
            refused = copy("Destination", "stale", "control")
            t.expect(not refused.startswith("success") and "/stale" not in pushed, "a cut-off site pushes nothing", refused)
        grid.lab("start", *SERVERS)
        mend(grid, t)
        seen = t.read(t.north, key)
        t.expect(seen == "pulled" or seen == "old" and not said.startswith("success"), f"a pull through `{' '.join(fault)}` is whole, or not at all", (said, seen))
    t.expect((seen := (copy("Destination", "current", "control")[:7], pushed.get("/current"))) == ("success", "newer"), "a push sends the newest generation", seen)


@story("PR63")
def a_sync_keeps_every_attribute_or_says_that_it_cannot(grid, t):
    """Files go in and come back. A user's credential stands for whoever runs the command, and cannot give files to others."""
    add_users(grid)
    entries = [(1, 6, -1), (2, 4, BOB), (4, 0, -1), (0x10, 4, -1), (0x20, 0, -1)]  # u::rw,u:bob:r,g::-,m::r,o::-
    acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)
    marks = {"plain": lambda p: None, "owner": lambda p: os.chown(p, BOB, -1), "group": lambda p: os.chown(p, -1, BOB), "setuid": lambda p: os.chmod(p, 0o4750),
             "acl": lambda p: os.setxattr(p, "system.posix_acl_access", acl), "xattr": lambda p: os.setxattr(p, "user.a", b"\0\1"),
             "trusted": lambda p: os.setxattr(p, "trusted.a", b"1"), "link": lambda p: os.link(p, p + "-too"), "hole": lambda p: os.truncate(p, 64 * MIB)}
    os.mkdir(source := grid.scratch + "/source")
    for name, mark in marks.items():
        with open(path := f"{source}/{name}", "wb") as file:
            file.write(contents(name, 200_000))
        os.chmod(path, 0o640), mark(path)

    def describe(top):
        def one(path):
            s, names = os.stat(path), [name for name in os.listxattr(path) if "twinfs" not in name]
            return dict(mode=s.st_mode, owner=s.st_uid, group=s.st_gid, links=s.st_nlink, time=s.st_mtime_ns, sparse=s.st_blocks * 1024 < s.st_size,
                        attributes={name: os.getxattr(path, name).hex() for name in names}, sum=hashlib.md5(open(path, "rb").read()).hexdigest())
        return {name: one(f"{top}/{name}") for name in os.listdir(top)} if os.path.exists(top) else {}

    wanted = describe(source)
    for user, command in [(user, command) for user in ("admin", "ada") for command in (["sync"], ["cp", "-a"])]:
        name = f"{user}-{command[0]}"
        back = f"{grid.scratch}/{name}"
        done = grid.cli(*command, "-v", "--numeric-ids", source, f"twinfs:/{TOP}/{name}", "--credential", user)
        grid.must("sync", "--numeric-ids", f"twinfs:/{TOP}/{name}", back, "--credential", user)
        seen, said = describe(back), (done.stdout + done.stderr).decode()
        changed, missing = {k: (v, wanted.get(k)) for k, v in seen.items() if v != wanted.get(k)}, sorted({*wanted} - {*seen})
        t.calls += 2 * len(wanted)
        t.expect(not changed and "plain" in seen and (not missing or done.returncode and all(k in said for k in missing)),
                 f"{user}'s {command[0]} keeps all that a file has, or leaves it out and says so", dict(changed=changed, missing=missing))
    grid.must("sync", "--no-preserve=owner,group,acl,xattr", source, f"twinfs:/{TOP}/lossy", "--credential", "ada")
    modes = {name: os.stat(t.south.path("lossy/" + name)).st_mode for name in marks}
    t.expect(not any(mode & ~wanted[name]["mode"] for name, mode in modes.items()) and not (modes["acl"] | modes["group"]) & 0o070,
             "where a loss is accepted, nobody gains a right", {k: oct(v) for k, v in modes.items()})


@story("PR83")
def a_mounts_cache_on_disk_is_private(grid, t):
    """The directory that it is given is open to all, and the mount's umask is 0."""
    add_users(grid)
    secret = contents("secret", 3 * MIB)
    with acting_as(ADA):
        t.north.save("private", secret)
        os.chmod(t.north.path("private"), 0o600)
    os.mkdir(cache := grid.scratch + "/cache")
    for when in "as it is filled", "after a restart":
        with t.own_mount(SOUTH, "--cache-dir", cache, "--allow-other") as door:
            with acting_as(ADA):
                t.need(t.read(door, "private") == "secret", "a file that its owner can read")
            sleep(2)
            paths = [f"{at}/{name}" for at, _, names in os.walk(cache) for name in names]
            t.need(any(secret[5000:5100] in open(path, "rb").read() for path in paths), "the file in the cache")
            with acting_as(BOB):
                tries = [t.read(door, "private")] + [t.result(lambda: os.close(os.open(path, flags))) for path in paths for flags in (os.O_RDONLY, os.O_WRONLY)]
            t.expect(set(tries) == {"EACCES"}, "another user can neither read nor change the cache " + when, dict(collections.Counter(tries)))


@story("PR58")
def uploads_that_are_refused_hear_why(grid, t):
    """This client, as most, reads no answer until it has sent the whole body. A broken connection would leave the outcome unknown."""
    def refusals(kind, size, headers=None):
        door, data = open_door(grid, f"{SOUTH}-{kind}"), contents("new", size)
        return {t.result(door.put, "file", data, headers) for _ in range(3)}

    t.north.save("file", contents("old", 100))
    uploads = [(kind, size) for kind in ("gateway", "s3") for size in (1000, 2 * MIB, 20 * MIB)]
    for kind, size in uploads:
        seen = refusals(kind, size, {"If-Match": '"another"'})
        t.expect(seen == {"CONDITION"}, f"a PUT of {size} bytes to the {kind} hears that its condition failed", sorted(seen))
    grid.lab("cut", NORTH, SOUTH)
    t.need(grid.alone(NORTH), "single-site")
    sleep(10)
    for kind, size in uploads:
        seen = refusals(kind, size)
        t.expect(seen == {"EROFS"}, f"a PUT of {size} bytes to a cut-off {kind} hears that it is read-only", sorted(seen), "PR4")
    t.expect((seen := t.read(t.north, "file")) == "old", "the file is as it was", seen)
