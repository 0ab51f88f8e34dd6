"""If the primary reaches the stores only through its neighbour, the other site's death fails the saves of the next seconds.
They should pause, and go on. In the control the primary's paths are whole."""
import time

from harness import expect, main
from machines_support import HOSTS, Machines
from y_support import Job


def story(twinfs: str, trigger: bool) -> None:
    with Machines(twinfs) as grid:
        job = Job(grid)

        def save(name: object) -> str:
            return job.attempt(f"fd = os.open('{grid.north}/{name}', os.O_WRONLY | os.O_CREAT); os.write(fd, os.urandom(1 << 20)); os.close(fd)")

        assert grid.status()["primary"] == "northgate-meta1"
        if trigger:
            grid.cut("northgate-meta1", *(host for host in HOSTS if "store" in host))
        time.sleep(15)
        assert save("before") == "ok"

        for machine in HOSTS:
            if machine.startswith("southmere"):
                grid.cut(machine, *(host for host in HOSTS if not host.startswith("southmere")))
        errors = []
        for n in range(20):
            if (outcome := save(n)) != "ok":
                errors.append(outcome)
            time.sleep(0.2)
        expect(not errors, f"after Southmere's death, {len(errors)} saves at Northgate gave {' or '.join(sorted(set(errors)))}")


main(story)
