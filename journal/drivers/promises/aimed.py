"""Promises that need a quiet grid, or one exact order of calls. Each is asked once, before the load, and recorded with the answer that is due."""

import fcntl
import glob
import os
import subprocess
import threading

from doors import Failure, name_of, open_door
from grid import NORTH, SOUTH, now, sleep, stores
from roles import USERS, Client, contents, identify

STORIES = []


def story(play):
    STORIES.append(play)
    return play


def outcome(call, *args):
    try:
        call(*args)
    except (OSError, Failure) as error:
        return name_of(error)
    return "ok"


class Asker(Client):
    def __init__(self, grid, name):
        super().__init__(grid, NORTH + "-mount", "root", name)
        self.top = f"aimed/{name}"
        self.shell(f"mkdir -p {self.top}", folder="")

    def expect(self, what, value, want):
        with self.call("hold", f"{self.top}/{what}", value=value, want=want):
            pass

    def shell(self, script, door="centre-a", folder=None):
        """Runs as ada, and returns the last line of output."""
        done = subprocess.run(["sh", "-ec", script], user=USERS["ada"], group=USERS["ada"], extra_groups=[], text=True, capture_output=True, check=False,
                              cwd=open_door(self.grid, door).path(self.top if folder is None else folder), env={"PATH": self.grid.folder + ":/usr/bin:/bin"})
        return (done.stderr if done.returncode else "ok\n" + done.stdout).strip().splitlines()[-1]


@story
def frozen_against_everybody(t):
    t.expect("on", t.shell("mkdir -p tree/d; echo old > tree/d/f; ln tree/d/f outside; echo x > other; twinfs immutable on tree >/dev/null"), "ok")
    for door in "centre-a", "centre-b":
        for change in ("echo new > tree/d/f", "echo new >> outside", "chmod 600 outside", "rm tree/d/f", "mkdir tree/e", "mv tree gone", "touch tree/d/f",
                       "mv -T tree/d moved", "truncate -s0 outside", "twinfs cp other tree/d/f", "twinfs rm -r tree", "twinfs chmod -R 700 tree"):
            t.expect(change, t.shell(change, door) == "ok", False)
    for name in SOUTH + "-mount", SOUTH + "-behind", NORTH + "-gateway", SOUTH + "-s3", SOUTH + "-cli":
        door = open_door(t.grid, name)
        t.expect("root's put at " + name, outcome(door.put, t.top + "/tree/d/f", b"new") == "ok", False)
        t.expect("root's read at " + name, door.get(t.top + "/tree/d/f")[0].decode(), "old\n")
    t.expect("after", t.shell("echo $(find tree -printf '%p:%m ') $(cat outside)", "centre-b"), "tree:755 tree/d:755 tree/d/f:644 old")


@story
def waiters_are_served_in_order(t):
    """A reader that asks after a writer waits behind it, though the holder only reads."""
    t.shell("touch lock")
    fds, order = [os.open(open_door(t.grid, door).path(t.top + "/lock"), os.O_RDWR) for door in (NORTH + "-mount", SOUTH + "-mount", SOUTH + "-behind")], []

    def take(fd, kind):
        fcntl.flock(fd, kind)
        order.append(kind)
        fcntl.flock(fd, fcntl.LOCK_UN)

    fcntl.flock(fds[0], fcntl.LOCK_SH)
    waiters = [threading.Thread(target=take, args=ask) for ask in ((fds[1], fcntl.LOCK_EX), (fds[2], fcntl.LOCK_SH))]
    for waiter in waiters:
        waiter.start()
        sleep(0.3)
    fcntl.flock(fds[0], fcntl.LOCK_UN)
    for waiter in waiters:
        waiter.join()
    t.expect("order", order, [fcntl.LOCK_EX, fcntl.LOCK_SH])


@story
def times_are_those_of_writes(t):
    t.expect("written", t.shell("exec 3>first 4>second; echo a >&3; sleep 0.1; echo b >&4; exec 4>&-; sleep 0.3; exec 3>&-"), "ok")
    t.expect("order", t.shell("echo $(ls -t)", "centre-b"), "second first")


@story
def a_spool_rots(t):
    """The close fails, or the file is right. So far the file is always saved before the spool is needed: see entry 770."""
    door, data, pid = open_door(t.grid, SOUTH + "-mount"), contents("spooled", 96 << 20), t.grid.processes()[SOUTH + "-mount"]["pid"]
    fd, flipped = os.open(door.path(t.top + "/file"), os.O_WRONLY | os.O_CREAT), 0
    for at in range(0, len(data), 1 << 16):
        os.pwrite(fd, data[at:at + (1 << 16)], at)
    for link in glob.glob(f"/proc/{pid}/fd/*"):
        if outcome(os.readlink, link) == "ok" and os.readlink(link).startswith(t.grid.folder) and os.path.isfile(link) and os.path.getsize(link) > 8 << 20:
            with open(link, "r+b", buffering=0) as spool:
                for at in range(12345, os.path.getsize(link), 1 << 20):
                    flipped += os.pwrite(spool.fileno(), bytes([os.pread(spool.fileno(), 1, at)[0] ^ 1]), at)
    for command in "kill", "start":  # so that the upload begins again, from the spool
        t.grid.lab(command, *stores(NORTH), *stores(SOUTH))
    closed = outcome(os.close, fd)
    t.grid.healthy()
    t.grid.note("spool", flipped=flipped, close=closed)
    t.expect("contents", closed != "ok" or identify(t.door.get(t.top + "/file")[0]) == "spooled", True)


@story
def containers_reach_no_further(t):
    t.shell("mkdir bound; echo x > bound/f")
    bound = f"mount --bind bound /mnt; cd /; mount -t tmpfs none {t.grid.mounts['centre-a']}; twinfs cp /mnt/f -"
    t.expect("on the host's network", t.shell(f"unshare -Urm sh -ec '{bound}'"), "x")
    t.expect("with its own network", t.shell(f"unshare -Urmn sh -ec '{bound} 2>&1 | grep -o trust-containers'"), "trust-containers")
    t.door.save(t.top + "/roots", b"secret")
    os.chmod(t.door.path(t.top + "/roots"), 0o600)
    t.expect("its root is only its user", "denied" in t.shell("unshare -Urn twinfs cp ./roots -").lower(), True)


@story
def a_user_goes_by_the_relays(t):
    t.grid.must("credential", "issue", "user/bob")
    t.shell("echo open > open; umask 077; echo shut > shut")
    for name, want in ("open", b"open\n"), ("shut", b""):
        t.expect(name, t.grid.cli("cat", "--credential", "bob", "--via", "centre", f"twinfs:/audit/{t.top}/{name}").stdout == want, True)


def saving(t, wanted, seconds):
    """Keeps saving until the status is as wanted, and returns how long that took."""
    began, done = now(), threading.Event()

    def save(door):
        client = Client(t.grid, door, "root", f"saver{threading.get_native_id()}")
        while not done.wait(0.1):
            client.publish(f"{t.top}/{client.name}", 100_000)

    savers = [threading.Thread(target=save, args=[door]) for door in t.grid.clients * 2 if not door.startswith("centre")]
    for saver in savers:
        saver.start()
    status = t.grid.until(wanted, seconds)
    done.set()
    for saver in savers:
        saver.join()
    return round(now() - began, 1) if status else None


@story
def slow_machines_are_noticed(t):
    """These are times, and hold only if the other servers have processors to spare. So they are noted, and not judged."""
    store, primary = NORTH + "-store2", t.grid.status()["primary"]
    t.grid.lab("slow", store, "--disk-sync", "200ms")
    named = saving(t, lambda status: any(node["name"] == store and node.get("slow") for node in status["nodes"]), 20)
    t.grid.lab("slow", store)
    t.grid.lab("slow", primary, "--stolen", "0.7")
    moved = saving(t, lambda status: status.get("primary") not in (None, "", primary), 25)
    t.grid.lab("slow", primary)
    t.grid.note("seconds until", a_slow_store_is_named=named, a_starved_primary_hands_over=moved)


def ask(grid, play):
    play(Asker(grid, play.__name__))
