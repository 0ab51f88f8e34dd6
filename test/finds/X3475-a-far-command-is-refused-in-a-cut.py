#!/usr/bin/python3
"""While the link is cut, every command on a machine that reaches both sites gets EROFS, if it takes over a second to connect to the lease holder.

A proxy gives the machine's path to Northgate's metadata servers a round trip of 0.5 s. Release 0.3.0 makes the change.
In the control the path is as slow, and the link is not cut.
"""
import contextlib
import queue
import re
import socket
import threading
import time

import tomllib
from harness import Grid, expect, main
from q2_support import await_mode, said

ONE_WAY = 0.25


def carry(source: socket.socket, sink: socket.socket) -> None:
    on_the_way: queue.Queue[tuple[float, bytes]] = queue.Queue()

    def take() -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                on_the_way.put((time.monotonic() + ONE_WAY, data))

    def give() -> None:
        with contextlib.suppress(OSError):
            while True:
                due, data = on_the_way.get()
                time.sleep(max(0, due - time.monotonic()))
                sink.sendall(data)

    for half in (take, give):
        threading.Thread(target=half, daemon=True).start()


def slow_path(address: str) -> str:
    listener = socket.create_server(("127.0.0.1", 0))
    host, port = address.split(":")

    def accept() -> None:
        while True:
            client, server = listener.accept()[0], socket.create_connection((host, int(port)))
            carry(client, server)
            carry(server, client)

    threading.Thread(target=accept, daemon=True).start()
    return f"127.0.0.1:{listener.getsockname()[1]}"


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        text = (grid.dir / "cluster.toml").read_text()
        for node in tomllib.loads(text)["node"]:
            if node["name"].startswith("northgate-meta"):
                text = text.replace(node["address"], slow_path(node["address"]))
        elsewhere = grid.dir / "elsewhere.toml"
        elsewhere.write_text(re.sub(r"(?m)^link .*", "", text))
        if trigger:
            grid.lab("cut", "northgate", "southmere")
            await_mode(grid, "single-site")
            time.sleep(9)
        assert grid.status()["primary"].startswith("northgate")
        tries = [grid.attempt("--config", elsewhere, "mkdir", f"twinfs:/run{n}") for n in range(3)]
        failed = [said(done) for done in tries if done.returncode]
        expect(not failed, f"{len(failed)} of 3 commands failed: {failed[:1]}")


main(story)
