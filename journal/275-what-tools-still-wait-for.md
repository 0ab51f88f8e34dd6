# 275. What tools still wait for

*2027-01-08.*

**Problem.** From a centre, `cp -a` and `tar x` [missed their goals](238-speed-beside-0.2.0.md). So every request of each tool was traced, and then every step of one commit.

## Three waits that no promise needs

| change | what it spares by itself, counted in the traces |
|---|---|
| The primary grants a hold's callbacks as it admits the creation. `cache/advance.go` has the race. | One trip for each directory of `cp -a` or `tar x`: 0.1 a file, with ten files in each. |
| Removing a default ACL that a watched directory lacks asks no server. It then leaves the `ctime` alone. | One commit for each directory of `cp -a`: 395 became 376, or 0.23 trips a file. |
| An open to write says whether the file's copies are in place at both sites. That vouches for a second, [as a save's answer does](079-a-close-after-an-earlier-save.md). | One of the three commits of `echo >>log`, since a shell closes one copy of the descriptor before it writes. |

Attributes that are set on an open file [already travel with its save](103-attributes-wait-for-close.md).

## The floor

`cp -a` and `tar x` now wait for nothing but 376 commits for 150 files in 19 directories. Each is an `O_EXCL` create, a close, a `mkdir` or a change to a closed directory, so each must be safe before it returns.
The goal of 4.3 trips a file allows 15.4 ms for each, of which the link takes 13.5. One save, with timers in every process, on four cores of a busy machine:

| beyond the link's delay | ms, in two saves |
|---|--:|
| the mount and the kernel, from `MKNOD` until the request is queued | 0.8, 1.6 |
| three crossings: TLS, gRPC, the emulated link and waking each thread | 1.2, 1.3 |
| the primary's rules and record | 0.5, 0.5 |
| the far site's journals | 1.2, 0.8 |
| the two far servers tell each other | 0.6, 0.4 |

**The guess was that a timer or a batch's delay was hiding there.** None showed. It is some twenty wake-ups of cold threads, and one sync.
A standby that told the far site directly would spare one hop, but the far site's own syncs ended no sooner in either save. Not built.

No quiet machine timed these changes. In one run each on the busy one, with other changes of the day, `cp -a` went from 6.29 trips a file to 6.07, and `tar x` from 5.76 to 5.67.
A small save at a centre went from 2.51 to 2.29, though nothing here should move it, so those differences are within the noise.

## Other programs

Seconds from a centre, in single runs on that machine, so the counts say more than the times. The repository has 150 files, and the checkout changes 50. The array has 100 chunks.
The job array is eight shells on two mounts; each makes ten files in one directory, and appends ten lines to one log.

| before these changes | strict: s | its changes; reads | written behind: s |
|---|--:|--:|--:|
| `git clone` | 10.1 | 457; 122 | 6.9 |
| `git checkout` | 3.9 | 182; 57 | 2.1 |
| `python -m venv` | 96 | 3,403; 1,174 | 64 |
| zarr, with Python's start | 2.6 | 266; 102 | 1.4 |
| the job array | 1.65 | 139; 112 | 1.60 |

`git` and `venv` wait mostly for commits that the rules require. Their counts of changes did not move, and the job array hardly gained either (1.60 s).
Its shells had been sharing each other's confirmations, and four on a mount are too few for [a watch of names](274-shared-directories.md).

## Left

- Opening a file that the mount has just saved asks a server. That is 739 trips of `venv`'s, written behind, and about 40 of a clone's.
- `rm -rf` opens each directory at a server.
- A close at the start of a cut gives `EIO`, and not `EROFS`, if its save has been sent. That is right: the receipts reach the primary by themselves, so the save may have been made.
