"""After another machine has moved a job's directory, `..` that follows a symbolic link overwrites a file in the old parent.

In the control the job's own mount moves it.
"""
import subprocess

from harness import Grid, expect, main


def story(twinfs: str, trigger: bool) -> None:
    with Grid(twinfs) as grid:
        step, mover = grid.north / "old/job/step", grid.south if trigger else grid.north
        step.mkdir(parents=True)
        (step / "top").symlink_to("..")
        (grid.north / "new").mkdir()
        (grid.north / "old/result").write_text("another's")
        subprocess.run(["sh", "-c", f"mv {mover}/old/job {mover}/new && printf mine > top/../result"], cwd=step, check=False)
        assert (grid.south / "new/job").exists()
        found = (grid.south / "old/result").read_text()
        expect(found == "another's", f"the job wrote to new/result, and old/result now holds {found!r}")


main(story)
