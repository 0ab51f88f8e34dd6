"""Roles that invite a mount to take short cuts: cached pages, stripes, repeated locks, watched names and empty closes. They are part of load.Client."""

import fcntl
import os

from doors import close_quietly, contents, identify, write_all
from grid import now, sleep

MIB = 1 << 20
CELL = 50_001  # a paged file is a row of these, so that it never ends where a page does
RELOCKED = [f"locked/again-{i}" for i in range(12)]
STREAM_MIB = 192  # more than a writer may be ahead of its upload


def split_cells(data):
    return ["zeros" if bytes(8) in data[at:at + CELL] else identify(data[at:at + CELL]) for at in range(0, len(data), CELL)]


def stream_blocks(key):
    noise = contents(os.path.basename(key), MIB + STREAM_MIB)
    return (noise[i:i + MIB] for i in range(STREAM_MIB))


class ShortcutRoles:
    def pager(self):
        """The only writer of a file of over 1 MiB. It starts another after any failure."""
        key, cells = f"paged/{self.tag()}", []
        for how in ["create", *self.dice.choices(["overwrite", "append", "truncate"], k=7)]:
            new = [self.tag() for _ in range({"create": 29, "truncate": 0}.get(how, 1))]
            at = self.dice.choice([0, len(cells) - 1, self.dice.randrange(len(cells))]) if how == "overwrite" else len(cells) - (how == "truncate")
            cells = cells[:at] + new + cells[at + 1:]
            with self.call("page", key, how=how, cells=cells) as call:
                fd = os.open(self.door.path(key), os.O_WRONLY | {"create": os.O_CREAT, "append": os.O_APPEND}.get(how, 0), 0o666)
                try:
                    os.lseek(fd, at * CELL, os.SEEK_SET)
                    write_all(fd, b"".join(contents(tag, CELL) for tag in new)) if new else os.ftruncate(fd, at * CELL)
                finally:
                    os.close(fd)
            if call["result"] != "ok" or os.path.exists(self.stop_file):
                return
            self.announce("paged", key)
            sleep(self.dice.uniform(0, 2))

    def get_cells(self, key, **how):
        with self.call("get-cells", key, follows=True, **how) as call:
            data, call["stale"] = self.door.get(key, **how)
            call["values"] = split_cells(data or b"")

    def page_reader(self):
        if not (key := self.overhear("paged", 100)):
            return
        if self.dice.random() < 0.3:
            self.watch("get-cells", key, split_cells, follows=True, kept_open=True)
            return
        for _ in range(8):
            self.get_cells(key, sendfile=self.dice.random() < 0.2)
            sleep(self.dice.uniform(0, 0.6))

    def stream(self, key, progress):
        with self.call("stream", key, size=STREAM_MIB * MIB):
            fd = os.open(self.door.path(key), os.O_WRONLY | os.O_CREAT, 0o666)
            try:
                for number, block in enumerate(stream_blocks(key)):
                    write_all(fd, block)
                    progress[0] = max(progress[0], number)
            finally:
                os.close(fd)

    def get_stream(self, key):
        with self.call("get-stream", key, length=0, sound=True) as call:
            try:
                with open(self.door.path(key), "rb") as file:
                    for block in *stream_blocks(key), b"":
                        data = file.read(MIB)
                        call["length"] += len(data)
                        call["sound"] &= block.startswith(data)
                        if len(data) < MIB:
                            break
                    call["stale"] = self.door.flag(file.fileno())
            except FileNotFoundError:
                call["stale"] = self.door.flag(self.door.path("streams"))

    def relocker(self):
        """Locks one file again and again. There are enough files for a mount to be alone at first, and then to meet another."""
        number = self.dice.randrange(len(RELOCKED))
        key, share = RELOCKED[number], self.dice.choice([0, 0.5, 1])

        def lock(kind):
            fcntl.lockf(fd, kind, 100) if number % 3 else fcntl.flock(fd, kind)

        with self.call("open", key) as call:
            fd = os.open(self.door.path(key), os.O_RDWR)
        if call["result"] != "ok":
            return
        for _ in range(25):
            with self.call("hold", key, shared=self.dice.random() < share, writes=True) as hold:
                lock((fcntl.LOCK_SH if hold["shared"] else fcntl.LOCK_EX) | fcntl.LOCK_NB)
                hold["locked_at"] = now()
                sleep(self.dice.uniform(0, 0.08))
                hold["unlocking"], hold["stale"] = now(), self.door.flag(fd)
            if hold["result"] != "ok":
                break
            with self.call("get", key) as read:
                read["t0"] = hold["t0"]  # it is the lock that brings the file up to date
                read["value"], read["stale"] = identify(os.pread(fd, 100, 0)), self.door.flag(fd)
            writes = not hold["shared"] and self.dice.random() < 0.15
            with self.call("set" if writes else "unlock", key, value=self.tag(), maybe=True, writes=True) as call:
                if writes:
                    os.pwrite(fd, contents(call["value"], 100), 0)
                lock(fcntl.LOCK_UN)
            if call["result"] != "ok" or read["result"] != "ok" or read["stale"]:
                break
        close_quietly(fd)

    def racer(self):
        """One of many that fill one directory. It also races for names there, and looks for those that others have just made."""
        if (call := self.create("race", 100))["result"] == "ok":
            self.announce("race", call["key"])
        if self.dice.random() < 0.3:
            with self.call("claim", f"race/name-{int(now() * 10)}", how="excl") as call:
                fd = os.open(self.door.path(call["key"]), os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o666)
                call["maybe"] = True
                os.close(fd)
        if self.dice.random() < 0.1 and (key := self.overhear("race", 1)):
            self.get(key)

    def toucher(self):
        """Closes with nothing written: as `touch` does in a directory of its own, and as a shell does before `echo >>log` writes."""
        with self.call("claim", folder := "once/own-" + self.tag(), how="mkdir") as call:
            os.mkdir(self.door.path(folder))
        for _ in range(8):
            if call["result"] != "ok":
                return
            sleep(self.dice.uniform(0, 0.8))
            with self.call("claim", f"{folder}/{self.tag()}", how="empty", maybe=True) as call:
                self.door.save(call["key"], b"")
            with self.call("append", f"log/{self.name}-{int(now() / 30)}", value=self.tag(), maybe=True) as call:
                fd = os.open(self.door.path(call["key"]), os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o666)
                try:
                    os.close(os.dup(fd))
                    write_all(fd, contents(call["value"], 100))
                finally:
                    os.close(fd)
