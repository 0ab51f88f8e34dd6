"""Slow machines, alone and with other faults. The rest of the episodes are those of test/audit."""

import contextlib
import signal

import faults
from grid import SITES, WITNESS, metas, other, sleep, stores

SLOW = (["--disk-rate", "6MiB"], ["--disk-sync", "150ms"], ["--disk-seek", "60ms"], ["--stolen", "0.8"], ["--path-rtt", "150ms"], ["--path-mbit", "40"])
EPISODES = {play.__name__: play for suite in faults.SUITES.values() for play in suite if play.__name__ in (
    "a_store_dies_or_hangs", "a_node_returns_on_an_empty_or_spare_disk", "a_node_returns_on_an_old_disk", "a_site_returns_on_old_disks",
    "the_link_is_cut", "the_link_is_cut_one_way", "the_lease_holder_is_cut_off")}


def episode(play):
    play.promise, EPISODES[play.__name__] = "PR132", play
    return play


@contextlib.contextmanager
def slow(s, nodes, how=None):
    for node in nodes:
        s.lab("slow", node, *(how or s.dice.choice(SLOW)))
    try:
        yield
    finally:
        s.lab("slow", *nodes)


def a_store_at_each_site(s):
    return [s.dice.choice(stores(site)) for site in SITES]


@episode
def stores_are_slow(s):
    with slow(s, a_store_at_each_site(s)):
        sleep(12)


@episode
def a_store_is_slow_and_another_dies(s):
    with slow(s, [s.store]):
        s.wait(3, 6)
        s.lab(s.dice.choice(["kill", "pause"]), s.dice.choice([n for n in stores(s.site) if n != s.store]))
        sleep(6)


@episode
def stores_are_slow_and_a_site_dies(s):
    """What went round a slow store, or was repeated, must be at the site that is left."""
    with slow(s, a_store_at_each_site(s)):
        s.wait(6, 9)
        s.lab("kill", s.site)
    s.expect(s.grid.alone(other(s.site)), "PR12", "the other site did not go on alone")
    sleep(6)


@episode
def the_primary_is_starved(s):
    with slow(s, [s.primary], ["--stolen", "0.7"]):
        done = bool(s.grid.until(lambda status: status.get("primary") not in (None, "", s.primary), 20))
        shares = {n: round(s.grid.metric(n, "twinfs_withheld_share"), 2) for site in SITES for n in metas(site)}
        s.grid.note("handed over", done=done, withheld=shares)
        sleep(2)


@episode
def a_follower_is_slow_and_the_primary_dies(s):
    with slow(s, [next(n for n in metas(s.home) if n != s.primary)], s.dice.choice([["--stolen", "0.6"], ["--disk-sync", "60ms"]])):
        s.wait(2, 8)
        s.lab("kill", s.primary)
        sleep(6)


@episode
def failovers_and_switchovers(s):
    for step in s.dice.sample(["kill", "pause", "switch", "switch"], 4):
        status = s.grid.in_sync() or {"primary": s.primary, "lease_site": s.home}
        if step == "switch":
            s.grid.note("lab", args=["switchover"], error=s.grid.cli("switchover", other(status["lease_site"])).stderr.decode())
        else:
            s.lab(step, status["primary"])
            s.wait(2, 4)
            s.lab({"kill": "start", "pause": "resume"}[step], status["primary"])
        s.wait(2.5, 3.5)


@episode
def mounts_sleep_through_a_failover(s):
    """They wake with caches from the last primary's time."""
    centre, site = s.dice.choice(list(s.grid.centre_mounts)), s.site + "-mount"
    s.excuse(*faults.ANYTHING, at=[centre, site])
    s.lab("pause", site)
    s.grid.centre_mounts[centre].send_signal(signal.SIGSTOP)
    try:
        s.wait(0, 2)
        s.lab("kill", s.primary)
        s.wait(3, 7)
    finally:
        s.grid.centre_mounts[centre].send_signal(signal.SIGCONT)


@episode
def a_relay_dies_hangs_or_is_emptied(s):
    s.lab(s.dice.choice(["kill", "pause", "wipe"]), s.dice.choice(s.grid.relays))
    s.wait(3, 8)


@episode
def the_centre_loses_a_path(s):
    s.lab("cut", "centre", s.site)
    s.wait(5, 9)


@episode
def a_disk_rots(s):
    """What no reader has met is then found by fsck. Otherwise a later episode could take the only sound copy."""
    s.rot(s.store, 25)
    s.rot(s.dice.choice(s.grid.relays), 15)
    sleep(4)
    s.grid.cli("fsck", "--verify", timeout=300)


@episode
def every_server_dies(s):
    s.excuse(*faults.ANYTHING)
    s.lab("kill", *SITES, WITNESS)
    s.wait(1, 5)
