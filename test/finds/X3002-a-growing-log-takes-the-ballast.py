#!/usr/bin/python3
"""When a growing log fills a site's metadata disks, saves succeed at one site and are lost with it, where ENOSPC is promised."""
import subprocess
import time

from harness import Grid, error_of, expect, main, wait_for

SERVERS = ("southmere-meta1", "southmere-meta2")


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        (grid.north / "old").write_text("saved at both sites")
        folders = [grid.dir / "nodes" / server for server in SERVERS]
        for server, folder in zip(SERVERS, folders, strict=True):
            grid.lab("stop", server)
            subprocess.run(f"mv {folder} {folder}.old && mkdir {folder} && mount -t tmpfs -o size=900M disk {folder} && cp -a {folder}.old/. {folder}",
                           shell=True, check=True)
            grid.lab("start", server)
            time.sleep(3)
            wait_for("whole grid", 60, lambda: all(node.get("in_sync") for node in grid.status()["nodes"] if node["role"] == "meta"))

        for folder in folders:  # In the control, the log's writer gives up at its first error.
            fill = f"cat /dev/zero >>{folder}/other.log"
            grid.spawn("sh", "-c", f"while :; do {fill}; sleep 0.1; done" if trigger else fill, stderr=subprocess.DEVNULL)
        for _ in range(40):  # Changes that take no room go on meanwhile.
            error_of(lambda: (grid.north / "old").chmod(0o644))
            time.sleep(0.5)
        refusal = error_of(lambda: (grid.north / "result").write_text("a week's work"))

        grid.lab("wipe", "northgate")
        time.sleep(5)
        old, result = (grid.attempt("cat", path, "--site", "southmere") for path in ("/old", "/result"))
        expect(refusal == "ENOSPC" or result.stdout,
               f"the save gave {refusal or 'success'}, and was lost with northgate; southmere then gave {old.stdout or 'an error'} for an older file")
        expect(old.stdout, f"southmere cannot read a closed file: {old.stderr}")


main(story)
