"""Roles that change a project, and take, read, compare, restore and delete its snapshots. They are part of load.Client.

A tree is recorded as a map from each path to its digest, or to "directory". An executable file also has the entry "PATH x".
"""

import os

from check import under
from doors import (
    TOP,
    Command,
    Mount,
    close_quietly,
    contents,
    digest,
    open_door,
    read_all,
)
from grid import site_of, sleep


def read_tree(door, key, call):
    """Sets call["tree"], which is None if any part was absent. Only the names of files begin with f."""
    tree, flags = {}, []

    def need(answer):
        flags.append(answer[1])
        if answer[0] is None:
            raise LookupError
        return answer[0]

    def through_mount(path, read):
        try:
            fd = os.open(door.path(key + path), os.O_RDONLY)
        except FileNotFoundError:
            return None, door.flag(os.path.dirname(door.path(key + path)))
        try:
            if read is read_all and os.fstat(fd).st_mode & 0o100:
                tree[path[1:] + " x"] = "x"
            return read(fd), door.flag(fd)
        finally:
            close_quietly(fd)

    def walk(folder):
        on_mount = isinstance(door, Mount)
        for name in need(through_mount(folder, os.listdir) if on_mount else door.list(key + folder)):
            path = call["path"] = f"{folder}/{name}"
            if name.startswith("f"):
                tree[path[1:]] = digest(need(through_mount(path, read_all) if on_mount else door.get(key + path)))
            else:
                tree[path[1:]] = "directory"
                walk(path)

    try:
        walk("")
    except LookupError:
        tree = None
    call["tree"], call["stale"] = tree or None, True if any(flags) else None if None in flags else False


class Notebook:
    """A directory that one client alone changes. Each step records the tree that it leaves, and any that it passes through."""

    def __init__(self, client, project):
        self.client, self.door, self.project, self.top = client, client.door, project, "d" + client.tag()
        self.entries = {}  # a directory is None; a file is a dict, which its hard links share

    def tree(self):
        tree = {path: digest(file["data"]) if file else "directory" for path, file in self.entries.items()}
        return tree | {path + " x": "x" for path, file in self.entries.items() if file and file.get("x")}

    def key(self, path):
        return f"{self.project}/{path}"

    def path(self, path):
        return self.door.path(self.key(path))

    def step(self, how, path, to=None):
        entries, between, file = self.entries, [], self.entries.get(path)
        data = contents(self.client.tag(), self.client.dice.choice([100, 3000, 3000, 90_000]))
        if how in ("create", "overwrite", "put"):
            file = entries.setdefault(path, {})
            file["data"] = b""
            between, file["data"] = [self.tree()] * (how != "put"), data
        elif how in ("append", "patch"):
            file["data"] = file["data"] + data if how == "append" else data + file["data"][len(data):]
        elif how == "chmod":
            file["x"] = not file.get("x")
        elif how in ("mkdir", "link"):
            entries[to or path] = file
        elif how == "rename":
            entries.update({to + old[len(path):]: entries.pop(old) for old in list(entries) if under(old, path)})
        else:
            del entries[path]
        with self.client.call("scribble", self.key(self.top), how=how, path=path, to=to, tree=self.tree(), between=between) as call:
            self.act(how, path, to, file, data)
        return call["result"] == "ok"

    def act(self, how, path, to, file, data):
        if not self.client.on_mount:
            self.door.request({"mkdir": "MKCOL", "put": "PUT", "remove": "DELETE"}[how], self.key(path), data if how == "put" else None)
            return
        if how in ("rename", "link"):
            getattr(os, how)(self.path(path), self.path(to))
        elif how == "chmod":
            os.chmod(self.path(path), 0o777 if file["x"] else 0o666)
        elif how in ("mkdir", "remove"):
            (os.mkdir if how == "mkdir" else os.unlink if file else os.rmdir)(self.path(path))
        else:
            self.door.save(self.key(path), data, {"create": os.O_CREAT, "overwrite": os.O_TRUNC, "append": os.O_APPEND, "patch": 0}[how])
        self.door.barrier()

    def draw(self):
        dice, entries = self.client.dice, self.entries
        files, folders = [p for p in entries if entries[p]], [p for p in entries if not entries[p]]
        new_file, new_folder = f"{dice.choice(folders)}/f{self.client.count}", f"{self.top}/d{self.client.count}"
        steps = [("create" if self.client.on_mount else "put", new_file)] * 3 * (len(files) < 3) + [("mkdir", new_folder)] * (len(folders) < 2)
        if files:
            file, another = dice.choice(files), dice.choice(files)
            steps += [("remove", file)]
            if not self.client.on_mount:
                return dice.choice([*steps, ("put", file)])
            steps += [(how, file) for how in ("overwrite", "append", "patch", "chmod")] + [("link", file, new_file)] * (len(files) < 4)
            steps += [("rename", file, new_file)] + [("rename", file, another)] * (entries[file] is not entries[another])
            steps += [("rename", folder, new_folder) for folder in folders if folder != self.top]
        return dice.choice(steps)

    def newer_files(self, then):
        """The digests under the names that those entries lack, which a restore must leave as they are."""
        return {path: digest(file["data"]) for path, file in self.entries.items() if file and path not in then}

    def scribble(self, steps, rest):
        """Returns whether every step succeeded. After a failure the tree is unknown, so the notebook is left alone."""
        for _ in range(steps):
            sleep(self.client.dice.uniform(0, 2 * rest))
            if os.path.exists(self.client.stop_file) or not self.step(*self.draw()):
                return False
        return True


class SnapshotRoles:
    def scribe(self):
        book = Notebook(self, "pictured")
        if book.step("mkdir", book.top) and book.scribble(40, 0.15):
            all(book.step("remove", path) for path in sorted(book.entries, reverse=True))

    def snapshot_command(self, op, key, *args, **fields):
        with self.call(op, key, door := Command(site_of(self.door.name) + "-cli", self.grid), **fields) as call:
            call["output"] = door.run("snapshot", *args).decode()
        return call["result"] == "ok"

    def take_snapshot(self, project):
        key = f"{project}/.twinfs-snapshots/{self.tag()}"
        return key, self.snapshot_command("snapshot", key, "create", f"/{TOP}/{project}", os.path.basename(key))

    def drop_snapshot(self, key):
        self.snapshot_command("drop", key, "delete", f"/{TOP}/{key.split('/')[0]}", os.path.basename(key))

    def any_mount(self):
        return open_door(self.grid, self.dice.choice([m for m in self.grid.mounts if not m.endswith("behind")]))

    def get_snapshot(self, key, door=None):
        with self.call("get-snapshot", key, door) as call:
            read_tree(door or self.door, key, call)

    def photographer(self):
        if not self.grid.upgraded():
            return
        key, taken = self.take_snapshot("pictured")
        self.announce("snapshots", key)
        self.get_snapshot(key, self.any_mount())
        if not taken:
            return
        if self.mine:
            old = self.dice.choice(self.mine)
            self.snapshot_command("diff", key, "diff", f"/{TOP}/pictured", os.path.basename(old), os.path.basename(key), "--json", since=old)
        self.mine.append(key)
        if len(self.mine) > 3:
            old = self.mine.pop(self.dice.randrange(4))
            if self.dice.random() < 0.8:
                self.drop_snapshot(old)

    def viewer(self):
        if key := self.overhear("snapshots"):
            self.get_snapshot(key)

    def get_restored(self, key, door=None):
        with self.call("get-restored", key, door) as call:
            read_tree(door or self.door, key, call)

    def restorer(self):
        """Spoils a tree, puts it back, and deletes the snapshot, whose bytes the tree now shares."""
        book = Notebook(self, "restored")
        if not (self.grid.upgraded() and book.step("mkdir", book.top) and book.scribble(8, 0.05)):
            return
        (snapshot, taken), key, then = self.take_snapshot("restored"), book.key(book.top), book.tree()
        if not taken:
            return
        entries = dict(book.entries)
        restored = book.scribble(6, 0.05) and self.snapshot_command(
            "restore", key, "restore", f"/{TOP}/{key}", "--from", os.path.basename(snapshot), tree=then, names=list(book.entries),
            newer=book.newer_files(entries))
        self.drop_snapshot(snapshot)
        if restored:
            self.get_restored(key, self.any_mount())
