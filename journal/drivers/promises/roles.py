"""The clients. They only record.

Most state is a *key* that one client changes: `set` lines say what it made of the key, and `see` lines what others then found.
"""

import concurrent.futures
import contextlib
import errno
import fcntl
import itertools
import json
import os
import random
import re
import subprocess
import zlib

from doors import (
    Failure,
    Mount,
    close_quietly,
    exchange,
    name_of,
    open_door,
    punch_hole,
    read_all,
    write_all,
)
from grid import now, sleep

USERS = {"root": 0, "ada": 7001, "bob": 7002, "eve": 7003}
POOL, PIECE = memoryview(random.Random(0).randbytes(4 << 20)), 65_549
RANKS, RECORDS, RECORD = 4, 48, 3001


def contents(tag, size):
    head = f"[{tag} {size}]".encode()
    dice, rest = random.Random(head), max(0, size - len(head))
    starts = ((dice.randrange(len(POOL) - PIECE), min(PIECE, rest - at)) for at in range(0, rest, PIECE))
    return b"".join([head, *(POOL[start:start + length] for start, length in starts)])


def heading(data):
    match = re.match(rb"\[([\w.-]+) (\d{1,9})\]", data)
    return match and (match[1].decode(), int(match[2]))


def identify(data):
    if data is None:
        return "absent"
    head = heading(data)
    return head[0] if head and data == contents(*head) else "torn"


def digest(data):
    return "absent" if data is None else f"{len(data)}:{zlib.crc32(data):08x}"


class Stop(Exception):
    """The load has ended."""


class Client:
    def __init__(self, grid, door, user, name):
        self.grid, self.door, self.name, self.dice = grid, open_door(grid, door), name, random.Random(f"{grid.seed} {name}")
        self.out = os.open(f"{grid.record}/calls-{name}.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
        self.feed = os.open(grid.scratch + "/fresh", os.O_RDWR | os.O_CREAT | os.O_APPEND)
        self.numbers, self.user, self.final, self.kept = itertools.count(), user, False, {}
        if user != "root":
            os.setgroups([])
            os.setgid(USERS[user])
            os.setuid(USERS[user])

    def tag(self):
        return f"{self.name}.{next(self.numbers)}"

    def rest(self, mean):
        if os.path.exists(self.grid.scratch + "/stop"):
            raise Stop
        sleep(min(self.dice.expovariate(1 / mean), 3 * mean))

    @contextlib.contextmanager
    def call(self, op, key, **fields):
        call = dict(op=op, key=key, door=self.door.name, user=self.user, final=self.final, t0=now(), result="ok", **fields)
        try:
            yield call
        except Failure as failure:
            call.update(result=failure.name, detail=failure.detail)
        except OSError as error:
            call.update(result=name_of(error), detail=str(error)[-120:])
        os.write(self.out, json.dumps(dict(call, t1=now())).encode() + b"\n")

    def insist(self, key, value, change, op="set"):
        """Repeats a change until it is confirmed."""
        while True:
            with self.call(op, key, value=value) as call:
                change()
            if call["result"] == "ok":
                return
            self.rest(0.7)

    def twinfs(self, *words, before=(), stdin=b"", fine=None):
        """Runs a command on a mount's paths, with no credential."""
        done = subprocess.run([*before, self.grid.binary, *words], input=stdin, capture_output=True, env={"PATH": "/usr/bin:/bin"}, cwd="/", check=False)
        text = done.stderr.decode(errors="replace")
        if done.returncode and not (fine and re.search(fine, text)):
            raise Failure("FAILED", f"{words[:2]}: {text[-300:]}")

    def size(self):
        kind = self.dice.random()
        if kind < 0.75:
            return self.dice.randrange(60, 5000)
        return self.dice.choice([4 << 10, 64 << 10, 64 << 10, 256 << 10]) + self.dice.randint(-1, 1) if kind < 0.98 else self.dice.randrange(1 << 20, 9 << 20)

    def publish(self, key, size):
        data = contents(tag := self.tag(), size)
        with self.call("set", key, value=tag, size=size):
            self.door.put(key, data)

    # What is seen of each family of keys: a value, and whether it was flagged.

    def see(self, key, **fields):
        with self.call("see", key, **fields) as call:
            call["value"], call["stale"] = getattr(self, "see_" + key.split("/")[0], self.see_whole)(key)

    def get(self, key):
        return self.door.get(key, sendfile=self.dice.random() < 0.3) if isinstance(self.door, Mount) else self.door.get(key)

    def see_whole(self, key):
        data, stale = self.get(key)
        return identify(data), stale

    @contextlib.contextmanager
    def opened(self, key, flags=os.O_RDONLY):
        fd = os.open(self.door.path(key), flags, 0o666)
        try:
            yield fd
        except BaseException:
            close_quietly(fd)
            raise
        os.close(fd)

    def see_large(self, key):
        if self.final or not isinstance(self.door, Mount) or self.dice.random() < 0.4:
            return self.see_whole(key)
        with self.opened(key) as fd:
            if not (head := heading(os.pread(fd, 100, 0))):
                return "torn", self.door.flag(fd)
            whole, start, step = contents(*head), self.dice.randrange(head[1]), self.dice.choice([7001, 70_001, 1_100_003])
            ranges = [((start + i * step) % head[1], self.dice.choice([1, 3000, 3000, 200_000])) for i in range(40)]
            return head[0] if all(os.pread(fd, n, at) == whole[at:at + n] for at, n in ranges) else "torn", self.door.flag(fd)

    def see_patched(self, key):
        """Half the time a mount reads through a descriptor that it has kept open through many changes."""
        if self.final or not isinstance(self.door, Mount) or self.dice.random() < 0.5:
            data, stale = self.get(key)
            return digest(data), stale
        fd = self.kept.pop(key, None) or os.open(self.door.path(key), os.O_RDONLY)
        try:
            if not os.fstat(fd).st_nlink or self.door.flag(fd):
                fd, old = os.open(self.door.path(key), os.O_RDONLY), fd
                close_quietly(old)
            os.lseek(fd, 0, os.SEEK_SET)
            seen = digest(read_all(fd)), self.door.flag(fd)
        except OSError:
            close_quietly(fd)
            raise
        self.kept[key] = fd
        return seen

    def see_ranks(self, key):
        with self.opened("ranks/file") as fd:
            tags = {identify(os.pread(fd, RECORD, (i * RANKS + int(key[-1])) * RECORD)) for i in range(RECORDS)}
            return tags.pop() if len(tags) == 1 else "torn", self.door.flag(fd)

    def see_cached(self, key):
        if (kind := key.split("/")[-1]) == "file":
            return self.see_whole(key)
        path = self.door.path(key)
        if kind == "mode":
            return os.stat(path).st_mode & 0o777, self.door.flag(path)
        if kind == "xattr":
            return os.getxattr(path, "user.tag").decode(), self.door.flag(path)
        if kind == "listing":
            names, stale = self.door.list(key)
            return " ".join(names), stale
        try:
            os.stat(path)
        except FileNotFoundError:
            return "absent", self.door.flag(os.path.dirname(path))
        return "there", self.door.flag(os.path.dirname(path))

    def see_frozen(self, key):
        if not key.endswith("probe"):
            return self.see_cached(key)
        try:
            os.close(os.open(self.door.path(key), os.O_WRONLY))
        except OSError as error:
            if error.errno != errno.EROFS:
                raise
            return "frozen", False
        return "thawed", False

    def see_shared(self, key):
        try:
            data, stale = self.door.get(key)
        except PermissionError:
            return "shut", self.door.flag(self.door.path("shared"))
        return "open" if identify(data) not in ("torn", "absent") else "garbage", stale

    def see_logs(self, key):
        data, stale = self.door.get(key)
        tags, at = [], 0
        while at < len(data or b""):
            head = heading(data[at:at + 100])
            tags.append(identify(data[at:at + head[1]]) if head else "torn")
            at += head[1] if head else len(data)
        return tags, stale

    # Roles. Each is one step, and is repeated.

    def reader(self, pause, *keys):
        self.see(keys[int(len(keys) * self.dice.random() ** 1.5)])
        self.rest(pause)

    def publisher(self, key):
        self.publish(key, self.size())
        self.rest(0.5)

    def in_a_container(self, key):
        data = contents(tag := self.tag(), self.size())
        with self.call("set", key, value=tag):
            self.twinfs("cp", "-", self.door.path(key), before=["unshare", "-Urn"], stdin=data)
        self.rest(2)

    def job(self):
        """The main job: a burst of new files, each saved once."""
        def save(file):
            key, tag, size = file
            data = contents(tag, size)
            with self.call("set", key, value=tag, size=size) as call:
                self.door.save(key, data, os.O_CREAT)
            if call["result"] == "ok":
                os.write(self.feed, f"{key:63}\n".encode())

        folder = self.dice.choice(["all", self.door.name])
        files = [(f"fresh/{folder}/{tag}", tag, min(self.size(), 300_000)) for tag in (self.tag() for _ in range(self.dice.choice([2, 5, 24])))]
        with concurrent.futures.ThreadPoolExecutor(12) as threads:
            list(threads.map(save, files))
        self.rest(1.5)

    def follower(self):
        if count := os.fstat(self.feed).st_size // 64:
            self.see(os.pread(self.feed, 64, 64 * self.dice.randrange(max(0, count - self.dice.choice([1, 5, count])), count)).decode().strip())
        self.rest(0.1)

    def streamer(self, key):
        self.publish(key, self.dice.randrange(*self.dice.choice([(8 << 20, 12 << 20), (8 << 20, 34 << 20), (31 << 20, 72 << 20)])))
        self.rest(4)

    def copier(self, key):
        """Copies a long file within the grid, and at once destroys the source."""
        source, draft, size = key + ".source", self.door.path(key + ".draft"), self.dice.randrange(4 << 20, 24 << 20)
        data = contents(tag := self.tag(), size)
        self.insist(source, tag, lambda: self.door.put(source, data), op="do")
        with self.call("set", key, value=tag, size=size):
            if self.dice.random() < 0.5:
                self.twinfs("cp", self.door.path(source), draft)
            elif (done := subprocess.run(["cp", self.door.path(source), draft], capture_output=True, check=False)).returncode:
                raise Failure("FAILED", done.stderr.decode()[-200:])
            os.rename(draft, self.door.path(key))
        with self.call("do", source):
            os.unlink(self.door.path(source)) if self.dice.random() < 0.5 else self.door.save(source, b"gone")
        self.rest(4)

    def patcher(self, key):
        """Overwrites, punches, shortens and lengthens one file, so that its blobs fill with dead bytes."""
        model = self.kept.pop(key, None)
        if model is None:
            data = contents(self.tag(), 10 << 20)
            self.insist(key, digest(data), lambda: self.door.put(key, data))
            model = bytearray(data)
        edits = []
        for _ in range(self.dice.choice([1, 10, 150])):
            kind, at = self.dice.random(), self.dice.randrange(10 << 20)
            data = contents(self.tag(), self.dice.choice([100, 4096, 4096, 70_000, 70_000, 900_000 if kind < 0.2 else 100]))
            if kind > 0.99:
                edits.append((os.ftruncate, at))
                model = model[:at].ljust(at, b"\0")
            elif kind > 0.95:
                edits.append((punch_hole, at, len(data)))
                model[at:at + len(data)] = bytes(len(model[at:at + len(data)]))
            else:
                edits.append((os.pwrite, data, at))
                model.extend(bytes(max(0, at - len(model))))
                model[at:at + len(data)] = data
        with self.call("set", key, value=digest(model)) as call, self.opened(key, os.O_RDWR) as fd:
            for edit, *args in edits:
                edit(fd, *args)
        if call["result"] == "ok":
            self.kept[key] = model
        sleep(1)
        self.rest(1.5)

    def rank(self, key):
        data = contents(tag := self.tag(), RECORD)
        with self.call("set", key, value=tag), self.opened("ranks/file", os.O_WRONLY) as fd:
            for i in range(RECORDS):
                os.pwrite(fd, data, (i * RANKS + int(key[-1])) * RECORD)
        self.rest(1.5)

    def logger(self):
        key = f"logs/{int(now() / 12)}"
        if self.dice.random() < 0.3:
            self.see(key)
        else:
            data = contents(tag := self.tag(), self.dice.choice([60, 60, 300, 5000, 70_000]))
            with self.call("append", key, value=tag), self.opened(key, os.O_WRONLY | os.O_APPEND | os.O_CREAT) as fd:
                write_all(fd, data)
        self.rest(0.3)

    def locker(self, key, exclusive):
        """Shared holders overlap, so that only a queue lets a writer in."""
        lock = fcntl.flock if key.endswith("flock") else fcntl.lockf
        with self.call("lock", key, exclusive=exclusive) as call, self.opened(key, os.O_RDWR if exclusive else os.O_RDONLY) as fd:
            lock(fd, fcntl.LOCK_EX if exclusive else fcntl.LOCK_SH)
            call["taken"] = now()
            call["value"], call["stale"] = int(os.pread(fd, 12, 0) or 0), self.door.flag(fd)
            os.pwrite(fd, b"%12d" % (call["value"] + 1), 0) if exclusive else sleep(0.25)
            call["given"] = now()
            lock(fd, fcntl.LOCK_UN)
        self.rest(0.7 if exclusive else 0.01)

    def rename_the_only_name(self, key, tag):
        folder = self.door.path(key)
        for name in os.listdir(folder):
            os.rename(f"{folder}/{name}", f"{folder}/{tag}")

    def changer(self, top):
        """Seldom changes what others keep asking for, so that they answer from their caches."""
        kind, tag = self.dice.choice(["mode", "xattr", "listing", "name", "deep/er/file"]), self.tag()
        key = f"{top}/{kind}"
        path = self.door.path(key)

        def swap():
            os.makedirs(self.door.path(new := f"{top}/old/{self.tag()}") + "/er")
            self.door.save(new + "/er/file", contents(tag, 100))
            exchange(self.door.path(new), self.door.path(top + "/deep"))

        def remove():
            with contextlib.suppress(FileNotFoundError):
                os.unlink(path)

        mode = 0o644 | self.dice.randrange(0o1000)
        value, change = {
            "mode": (mode, lambda: os.chmod(path, mode)),
            "xattr": (tag, lambda: os.setxattr(path, "user.tag", tag.encode())),
            "listing": (tag, lambda: self.rename_the_only_name(key, tag)),
            "name": self.dice.choice([("absent", remove), ("there", lambda: self.door.save(key, b"", os.O_CREAT))]),
        }.get(kind, (tag, swap))
        self.insist(key, value, change)
        self.rest(0.5)

    def freezer(self):
        top, tag = self.door.path("frozen/tree"), self.tag()
        self.insist("frozen/tree/probe", "thawed", lambda: self.twinfs("immutable", "off", top, "--keep", "2m"))
        self.insist("frozen/tree/lib/file", tag, lambda: self.door.put("frozen/tree/lib/file", contents(tag, self.size())))
        self.insist("frozen/tree/listing", tag, lambda: self.rename_the_only_name("frozen/tree/listing", tag))
        self.rest(0.5)
        self.insist("frozen/tree/probe", "frozen", lambda: self.twinfs("immutable", "on", top))
        sleep(2)
        self.rest(2)

    def insider(self):
        """A program that is inside a frozen tree keeps it, whatever comes of the path."""
        with contextlib.suppress(OSError), self.opened("frozen/tree") as top:
            first, until = None, now() + 8
            while os.fstat(top).st_ino != self.grid.thawed_inode and now() < until:
                with self.call("hold", "frozen/inside", want=first) as call, open(os.open("lib/file", os.O_RDONLY, dir_fd=top), "rb") as file:
                    call["value"] = identify(file.read())
                    call["want"] = first = first or call["value"].replace("torn", "whole")
                self.rest(0.2)
        self.rest(0.3)

    def snapshotter(self):
        """Uses two names again and again, so that a kernel which keeps a deleted snapshot shows it."""
        top, tag, name = self.door.path("project"), self.tag(), self.dice.choice(["one", "two"])
        key = f"project/.twinfs-snapshots/{name}/lib/file"
        self.insist("project/lib/file", tag, lambda: self.door.put("project/lib/file", contents(tag, self.size())))
        self.insist(key, "absent", lambda: self.twinfs("snapshot", "delete", top, name, fine="no snapshot|no such"))
        self.insist(key, tag, lambda: self.twinfs("snapshot", "create", top, name, fine="exists|already"))
        self.rest(2)

    def sharer(self):
        os.umask(0o077)
        top, key = self.door.path("shared/tree"), "shared/tree/sub/file"
        for value, flag in ("open", "--with"), ("shut", "--remove"):
            self.insist(key, value, lambda flag=flag: self.twinfs("share", top, flag, "bob", fine="not shared|no share"))
            self.rest(1)
            self.insist(key, value, lambda: self.door.put(key, contents(self.tag(), 500)), op="do")
            self.rest(1)

    def outsider(self):
        """Eve may never read, and Bob never write."""
        with self.call("hold", "shared/tree/sub/file", want="shut", value="shut") as call, contextlib.suppress(PermissionError):
            os.close(os.open(self.door.path(call["key"]), os.O_WRONLY if self.user == "bob" else os.O_RDONLY))
            call["value"] = "open"
        self.rest(0.2)

    def pinner(self, *keys):
        self.publish(self.dice.choice(keys), self.dice.randrange(300_000, 3 << 20))
        self.rest(0.5)
        with self.call("do", "pinned/warm"):
            self.twinfs("warm", "--centre", self.door.path("pinned"), self.door.path("cold/unread"))
        self.rest(2)
