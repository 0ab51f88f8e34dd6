"""A grid whose nodes and mounts each have a network namespace, so that the path between any two of them can be cut."""
import os
import pathlib
import subprocess

from harness import Grid, wait_for

SITES = ("northgate", "southmere")
NODES = [f"{site}-{node}" for site in SITES for node in ("meta1", "meta2", "store1", "store2", "store3")] + ["witness"]
HOSTS = {name: f"10.0.0.{number}" for number, name in enumerate([*NODES, "northgate-mount", "southmere-mount", "operator"], 1)}


class Machines(Grid):
    """Nothing joins these namespaces to the host's network."""

    def up(self) -> None:
        def hosts(prefix: str) -> str:
            return ",".join(host for name, host in HOSTS.items() if name.startswith(prefix))

        self.pids: dict[str, int] = {}
        self.add_namespace("switch")
        self.ip("switch", "link add name switch up type bridge")
        for number, (name, host) in enumerate(HOSTS.items()):
            self.add_namespace(name)
            self.ip("switch", f"link add name port{number} up master switch type veth peer name eth0 netns {self.pids[name]}")
            self.ip(name, "link set lo up", f"address add {host}/24 dev eth0", "link set eth0 up")
        self.run("init", "--dir", self.dir, "--witness", hosts("witness"),
                 *(f"--{role}={site}={hosts(f'{site}-{role}')}" for site in SITES for role in ("meta", "store")))
        for node in NODES:
            self.start(node, node.split("-")[-1].rstrip("123"), node)
        wait_for("two-site grid", 60, lambda: self.status().get("mode") == "two-site")
        for site in SITES:
            self.mount(site).mkdir(parents=True)
            self.start(f"{site}-mount", "mount", self.mount(site), "--site", site)
        wait_for("mounts", 30, lambda: self.north.is_mount() and self.south.is_mount())

    def add_namespace(self, name: str) -> None:
        pid = self.pids[name] = self.spawn("unshare", "--net", "sleep", "infinity").pid
        wait_for("namespace", 10, lambda: os.readlink(f"/proc/{pid}/ns/net") != os.readlink("/proc/self/ns/net"))

    def on(self, machine: str) -> list[str]:
        return ["nsenter", "--net", "--target", str(self.pids[machine])]

    def ip(self, machine: str, *commands: str) -> None:
        subprocess.run([*self.on(machine), "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)

    def start(self, machine: str, *words: str | pathlib.Path) -> None:
        self.spawn(*self.on(machine), self.twinfs, *words, stderr=(self.tmp / f"{machine}.log").open("a"))

    def attempt(self, *words: object, timeout: float = 120, **_: object) -> subprocess.CompletedProcess[str]:
        return subprocess.run([*self.on("operator"), self.twinfs, *map(str, words)], capture_output=True, text=True, timeout=timeout, check=False, env=self.env)

    def cut(self, machine: str, *others: str) -> None:
        """Loses all packets between one machine and some others, silently."""
        for other in others:
            for source, target in (machine, other), (other, machine):
                self.ip(source, f"neighbour replace {HOSTS[target]} lladdr 02:00:00:00:00:01 dev eth0")

    def heal(self) -> None:
        for machine in HOSTS:
            self.ip(machine, "neighbour flush dev eth0 nud permanent")
