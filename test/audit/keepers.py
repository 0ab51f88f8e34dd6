"""Stories of what the grid keeps for its users and operators: the safety net, the past, room, revocations and keys."""

import collections
import datetime
import json
import os
import shutil
import subprocess
import threading

from doors import TOP, contents, identify, open_door
from edges import ADA, BOB, acting_as, add_users
from grid import NORTH, SERVERS, SITES, SOUTH, now, other, sleep
from sequels import mend
from stories import MIB, story


@story("PR97", "--both-kinds", "grace=2s")
def the_safety_net_keeps_what_a_stale_reader_destroys(grid, t):
    """Files change during a cut. After it, the site that could not see that destroys them in seven ways, and the other site is lost."""
    home = grid.status()["lease_site"]
    away = other(home)
    writer, mount, behind, gateway, s3 = (open_door(grid, name) for name in (home + "-mount", *(f"{away}-{kind}" for kind in ("mount", "behind", "gateway", "s3"))))
    new = contents("destroyer", 100)
    deleted = {"unlink": mount.delete, "unlink-behind": behind.delete, "s3-delete": s3.delete,
               "rename": lambda key: mount.put(key, new), "put": lambda key: gateway.put(key, new)}
    overwritten = {"truncate": lambda key: mount.save(key, new), "patch": lambda key: mount.save(key, new, 0)}
    ways = deleted | overwritten
    for key in *ways, "calm":
        writer.save(key, contents("before", 300_000))
    gateway.delete("calm")
    grid.lab("cut", NORTH, SOUTH)
    t.need(grid.alone(home), "single-site")
    for key in ways:
        writer.save(key, contents(key, 300_000))
    mend(grid, t)
    sleep(2)
    outcomes = {key: t.result(destroy, key) for key, destroy in ways.items()}
    t.need(set(outcomes.values()) == {"ok"}, f"changes with no fault, not {outcomes}")
    sleep(10)  # several times the grace, after which what nothing needs is gone
    t.need(grid.said_safe(), "every file at both sites")
    grid.lab("wipe", home)
    t.need(grid.alone(away), "single-site")
    kept = {t.read(mount, ".twinfs-versions/" + name) for name in mount.list(".twinfs-versions")[0]}
    t.expect(set(ways) <= kept, "the other site shows all that was destroyed", sorted(set(ways) - kept))
    for key in *deleted, "calm":
        grid.cli("trash", "restore", f"/{TOP}/{key}", f"/{TOP}/{key}.back")
    seen = {key: t.read(gateway, key + ".back") for key in (*deleted, "calm")}
    t.expect(seen == {key: key for key in deleted} | {"calm": "before"}, "it restores those, and what WebDAV deleted with no fault", seen)


@story("PR98")
def a_copy_of_the_past_is_whole_or_fails(grid, t):
    add_users(grid)
    os.makedirs(t.north.path("project/tree"))
    grid.must("versions", "on", f"/{TOP}/project")
    for user, name in (ADA, "hers"), (BOB, "his"):
        with acting_as(user):
            t.north.save("project/tree/" + name, contents(name, 200_000))
    sleep(1.5)
    then = "@" + datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H.%M.%S.%f")[:-3] + "Z"
    sleep(1.5)
    for user, name in (ADA, "hers"), (BOB, "his"):
        with acting_as(user):
            t.north.delete("project/tree/" + name)
    os.mkdir(copies := grid.scratch + "/copies", 0o777)
    for when, fault in ("with no fault", ["heal"]), ("at a cut-off site", ["cut", NORTH, SOUTH]), ("after a failover", ["kill", NORTH]):
        mend(grid, t)
        grid.lab(*fault)
        t.need(fault == ["heal"] or grid.alone(), "single-site")
        seen = {}
        for user in 0, ADA, BOB:
            copy = f"{copies}/{user}-{fault[0]}"
            done = subprocess.run(["cp", "-r", t.south.path(f"project/.twinfs-versions/{then}/tree"), copy], user=user, group=user, capture_output=True, check=False)
            t.calls += 1
            seen[user] = "failed"
            if done.returncode == 0:
                seen[user] = sorted(identify(subprocess.check_output(["cat", f"{copy}/{name}"])) for name in os.listdir(copy))
        t.expect(seen[0] == ["hers", "his"] and all(copy in (seen[0], "failed") for copy in seen.values()), "no copy succeeds with files missing " + when, seen)


@story("PR102", tuning="store_capacity=64MiB")
def an_edit_whose_file_cannot_be_copied_is_refused_at_once(grid, t):
    """Each store has room for one large file, and has one. A store dies, so its file can get no other copy at that site."""
    def append(key):
        began = now()
        return t.result(t.north.save, key, b"a line", os.O_APPEND), round(now() - began, 1)

    keys = "a", "b", "c"
    for key in keys:
        t.north.save(key, memoryview(contents(key, 40 * MIB)))
        sleep(2)
    grid.lab("kill", SOUTH + "-store1")
    sleep(5)
    outcomes = {key: append(key) for key in keys}
    refused = [key for key, (outcome, _) in outcomes.items() if outcome != "ok"]
    t.need(refused, "a file that cannot be copied")
    t.expect(all(outcomes[key][0] == "ENOSPC" and outcomes[key][1] < 10 for key in refused), "an append gets ENOSPC with no long wait", outcomes)
    t.expect(t.result(t.north.save, "after", contents("after", 8 * MIB)) == "ok", "the room is left to other saves")
    t.expect(all(t.read(t.south, key) == key for key in refused), "the file is as it was", None, "PR25")


@story("PR106")
def a_revoked_gateway_stays_revoked_after_a_promotion_elsewhere(grid, t):
    """The revocation is in the history that is given up, and the order comes from a folder that has only the configuration and a credential."""
    def serves(door):
        grid.lab("kill", door.name)  # the certificates that it has got for its users outlive its own
        grid.lab("start", door.name)
        return t.read(door, "file") == "file"

    gateway, folder = open_door(grid, SOUTH + "-gateway"), grid.scratch + "/elsewhere"
    t.north.save("file", contents("file", 100))
    t.need(serves(gateway), "a gateway that works")
    os.makedirs(folder + "/credentials")
    for name in "cluster.toml", "credentials/admin.pem":
        shutil.copy(f"{grid.dir}/{name}", f"{folder}/{name}")
    grid.lab("kill", SOUTH)
    t.need(grid.alone(NORTH), "single-site")
    grid.must("credential", "revoke", f"gateway/{SOUTH}-gateway")
    t.expect(not serves(gateway), "the revoked gateway is refused")
    grid.lab("kill", NORTH)
    grid.lab("start", SOUTH)
    sleep(4)
    order = "promote", SOUTH, "--lose", NORTH, "--config", folder + "/cluster.toml"
    done = grid.cli(*order)
    t.expect(done.returncode != 0 and b"sign-revocations" in done.stderr, "with no signed list, the promotion is refused", done.stderr.decode()[-300:])
    grid.must("credential", "sign-revocations")
    shutil.copy(grid.dir + "/revocations.signed", folder)
    grid.must(*order)
    t.need(grid.alone(SOUTH) and serves(open_door(grid, NORTH + "-gateway")), "another gateway that works")
    t.expect(not serves(gateway), "with the list, the revoked gateway is still refused")


@story("PR108")
def the_seal_key_is_changed_while_commands_save_and_read(grid, t):
    """The commands are short, so none is older than the step before. A store and the primary restart on the way."""
    outcomes, saved, stop = collections.Counter(), [], threading.Event()

    def work(site):
        door = open_door(grid, site + "-cli")
        while not stop.is_set():
            key = f"{site}-{t.calls}"
            outcomes[outcome := t.result(door.put, key, contents(key, 300_000))] += 1
            if outcome == "ok":
                saved.append(key)
                outcomes["ok" if (seen := t.read(door, saved[0])) == saved[0] else seen] += 1

    workers = [threading.Thread(target=work, args=[site], daemon=True) for site in SITES]
    for worker in workers:
        worker.start()
    for step, victim in ("add", SOUTH + "-store1"), ("use", grid.status()["primary"]), ("drop", NORTH + "-store2"):
        t.need(grid.until(lambda _, step=step: grid.cli("credential", "seal-key", step).returncode == 0, 90), f"the step {step}")
        grid.lab("kill", victim)
        grid.lab("start", victim)
        t.need(grid.healthy(), "a healthy grid")
        sleep(12)
    stop.set()
    for worker in workers:
        worker.join()
    t.expect(set(outcomes) == {"ok"}, "no call fails", dict(outcomes))
    grid.lab("kill", *SERVERS, *grid.clients)
    grid.lab("start", *SERVERS, *grid.clients)
    t.need(grid.healthy(), "a healthy grid")
    wrong = {key: seen for key in saved if (seen := t.read(t.south, key)) != key}
    t.expect(not wrong, f"all {len(saved)} files can be read after a restart", json.dumps(wrong)[:300])
