# 497. Wrong answers of the file browser and the mount

*2027-01-10.*

**Problem.** Use of the file browser, a comparison with a local disk, and other file systems' bug reports had shown eleven faults that the known issues lacked. One known loss had had no attempt.
Each has its own entry in [bugs](bugs/README.md): X4500 to X4507 are the browser's, X4508 to X4510 the mount's, and X4310 is the loss. This has the three choices that could have gone another way. Their options were reasoned, and no cost was timed.

## A restore that carries on (X4310)

| option | outcome |
|---|---|
| Make each file safe before it leaves the trash | It costs nothing more. But a file whose copy cannot be made would stay deleted, or else come back unvouched as now. And it misses a first run that was made in the outage. |
| Have the primary wait for its backlog below the directory, as for a snapshot | The cost follows the backlog, which is right. It needs a new request, and so a new protocol. In an outage it must list the tree all the same. |
| Have the client read the tree, and confirm each file that has been in the trash | Chosen. It works with 0.4.0's servers, and covers every way in which an earlier run can end. A restore into a large project now takes as long as listing that. |

The second is the better one once the protocol next changes.

## A write's time (X4508)

[150](150-shown-times.md) turned down the time of the write, since a file that is closed an hour later would be missed by backups for good. The primary's limit of 5 s bounds that, so the write's time is now sent within it.

This is a trade, and no pure gain. Before, files that were open together were in the wrong order, always. Now a `find -newer` on another machine can miss a file for good, if it passes in the 5 s at most between the write and its save.
That used to need a `stat` by the writer. To have neither, a `stat` elsewhere would have to ask the writer, as an `open` does, and so would a listing.

**A wrong guess.** I took the primary's clock to be known wherever there is a range lease. Under write-behind it was not, and the test failed there. Each new file made the mount forget the clock, so that the next `stat` saved first. That has ended too.

## A failed look-up (X4510)

The kernel gives two ways not to lose the name: success, or `ENOMEM`. Success lets the refused user into what is mounted there. `ENOMEM` for every refusal would be a wrong error in common use.
So it is given only on the way to a mount, which the mount tables of `/proc` show. A loss becomes a rare wrong error.

## What was run

All on four cores of a busy machine.

| what | outcome |
|---|---|
| The new tests, on the code from before | Each failed, for its bug's reason. X4509's does not build there, and failed once the release was left out of the decision. |
| The new tests, on the final code | Passed twice. On the first try X4508's failed as above, and X4310's by its own fault: it turned the trash on after making its directories. |
| X4310's script, with a real interruption and a wiped site | `EIO` before, and right after. |
| X4510's story on Debian's Linux 6.1.0-50, under QEMU, at a centre and on an administrator's mount | Before, the `tmpfs` was gone. After, it stayed, and the refusal was `ENOMEM`. On two starved processors the grid could not be set up; four did it. |
| All of `test/access`, `client`, `client/files`, `client/leases`, `client/history` and `access`; the short tests of `test/posix` | Passed. |
| 88 long tests of the trash, versions, shown times, writers' leases and write-behind | Passed. |
| `twinfs-sim`, five new seeds | Passed. An earlier run was stopped after 130 s, its build included, with no result. |

## Done, not done, and next

**Done:** X4500 to X4507, X4310, X4508, X4509 and X4510, within the limits that their entries give.

**Not done:**
- The simulation has neither the scan for mounts nor a check of the order of times. `.ci/run` and `.ci/check` were not run.
- X4509 was not tried on an enterprise kernel. X4510 still passes `ESTALE` on, and `getcwd` can still fail. Which release between 6.1 and 7.3 mended the kernel is not known.
- Signing in has still run only against `twinfs-test issuer`.
- The changelog has nothing of this. Each entry says what users must be told.

**Next:** run `.ci/check`. Have someone else judge X4508's trade before it is released. Then time a `trash restore` into a project of a million files, and a `DELETE` of ten thousand directories.
