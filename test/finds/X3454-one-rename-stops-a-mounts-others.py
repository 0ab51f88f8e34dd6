"""While a site catches up, one job's `renameat` of its open file, by two bare names, holds up every other move between directories on that mount.
That lasts until the whole file has crossed. In the control the job closes the file first, which takes as long."""
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Grid, expect, main
from y2_support import append, bring_back, lose
from y_support import Job, shell


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        top, job = grid.add_mount("unchecked", "--site", "northgate", "--default-permissions=false"), Job(grid)
        assert shell(f"cd {top} && mkdir -p ada/done bob/done && touch bob/note").returncode == 0
        lose(grid, "southmere")
        append(grid, top / "ada/log", 40 << 20)
        bring_back(grid, "southmere", mbit=16)

        job.run(f"fd = os.open('{top}/ada/log', os.O_WRONLY | os.O_APPEND); os.write(fd, b'one more line')")
        job.run(f"here, there = os.open('{top}/ada', os.O_PATH), os.open('{top}/ada/done', os.O_PATH)")
        rename = "os.rename('log', 'log', src_dir_fd=here, dst_dir_fd=there)"
        with ThreadPoolExecutor() as pool:
            rotated = pool.submit(job.run, rename if trigger else f"os.close(fd); {rename}")
            time.sleep(1)
            began = time.monotonic()
            assert shell(f"mv {top}/bob/note {top}/bob/done/", 120).returncode == 0
            took = time.monotonic() - began
            rotated.result()
        expect(took < 10, f"moving an empty file in another tree took {took:.0f} s, for as long as a stranger's file was being copied")


main(story)
