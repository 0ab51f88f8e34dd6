# 105. Write-behind

*2027-01-05.*

**Problem.** Few programs save with a plain create and a close. `cp -a`, `tar`, `rsync` and `git` use `O_EXCL`, set modes and times, and
rename, and each such call waits for both sites, most of them under the kernel's lock on the directory. No cleverness removes those waits
while "success means safe" holds for every call. A local disk does not promise that: it promises it at `fsync`. So a centre may choose
`twinfs mount --write-behind`, which promises it at every `close` and `fsync`.

**The rule.** Each user of such a mount has at most one *delegation*. It covers some directories: their inodes, their entries, and those of
their files that have no other name.

1. A request that meets what a delegation covers, and does not name it, is refused with `Held`, by any server. Its sender has the delegation
   ended, and asks again.
2. The holder numbers its changes, and the primary makes each only right after the one before. A save names the last of them, and so need not wait for it.
3. A delegation ends whole: when its holder has sent everything, or when its lease shows that it can be answering no more.

So whoever looks sees all that the holder has answered, or else a prefix to which nothing will be added. The client answers by running
[the servers' own rules](../internal/meta/namespace/shadow.go) on a *shadow*, its copy of the covered keys. If the rules read a key that the
shadow lacks, a server answers. The servers' side is [delegation.go](../internal/meta/namespace/delegation.go), and the client's begins at
[changes.go](../internal/client/leases/changes.go).

| question | chosen, and why |
|---|---|
| Widen [the hold on a directory](083-directory-leases.md), or something new? | The plan was to widen it. But a hold lets others use the files that are committed, which `rename`, `unlink` and `chmod` put in doubt too. And each hold has a callback, which takes a round trip to get and a change to give back: `mkdir` could not have been answered with a directory that is usable at once, and a dead mount would have cost others a wait for each directory. A delegation has one callback, and a new directory is born into it. |
| How does the client know the answer? | Holds copy the answer to an earlier create. That cannot work for `rename` or `chmod`. A second set of rules would have to agree with the first for ever. The rules were already a pure function of keys, so the client runs them. |
| One delegation for a mount, or for each user? | Each user. Permissions then need no further thought, one user's losses are not another's, and the primary's fair queue keeps order only within a user anyway. To each other, a mount's users are like other mounts. |
| What keeps the order? | The server, by number. The stream's order is not enough: a change that waits for a recall is passed by later ones, and one that fails must stop the rest. Those that come too early fail, and are sent again. |
| A large directory? | The shadow knows ranges of names, and fetches a page where it needs one. Listing a directory whole when it is delegated was the first design. It needed a limit on size, and 64 publishers would have reached that within a minute, and fallen back to 45 files a second. |
| Whose clock? | The change carries the time of its answer, within 10 s of the primary's clock. Otherwise a `stat` after the commit would differ from one before it, and `git` and `tar` would take the file for changed. |
| How is quota reserved? | It is not set aside. The primary delegates only while there is room for a whole window of 1,024 files, and tells the holder to stop when there no longer is, so a lone mount meets its limit exactly. If others use that room first, the holder may pass the limit by that window, and so may each other holder: see below. Lowering a limit recalls all delegations. A change of owner that moves bytes between quotas is strict. |
| `futimens` before `close`? | A save sets the mtime, so a strict mount saves first. Queueing the save in the sequence would make every later change, and any recall, wait for an upload. So the change passes a *new* file's bytes, and their save keeps the mtime. A crash between the two leaves an empty file, which no tool mistakes for a finished one. At first another client could see that too, which a strict mount never shows; so a delegation now saves such bytes before it ends. |
| How long does a recall wait? | 1.5 s, and up to 5 s while the holder renews its lease. A hold's rule, which counts from the lease's end, would have lost changes that were queued behind saves on a full link. |
| No primary for a while? | Nothing is given up. Nobody can end the delegation without a primary, so the changes are sent again until one answers. Meanwhile the user's other changes fail with `EROFS`, and their `fsync` with `EIO`. |
| `rm -rf`? | Each directory would cost a round trip or two to delegate. So a user who is removing has the directories ahead asked for, on credit that each removal earns. |

**What each side risks.**

| | strict | write-behind |
|---|---|---|
| a server or a site dies | nothing | nothing |
| the mount dies | unsaved bytes of open files | also each user's last changes since a `close` or `fsync`: at most 1,024, answered within 250 ms. Those that had left the machine are usually made |
| it is frozen or cut off for over a second, and another client wants a directory | the `close` of a file that is being made may fail | those same changes. The user's next `close` or `fsync` fails, and the log and `twinfs status` name the paths |
| another client looks into a directory that is being changed | it waits only for a listing, or a name that is absent | it waits for about three round trips, once; the directory is then strict for 10 s |

**What is strict all the same:** hard links and files that have several names; moving a directory to another parent, which needs the whole path
to the root; a directory that another client has changed in the last two seconds, or that more than two others are using; one whose user may not
read it; and a user's first change after a rest, unless the mount made the directory. Most of these also end the user's delegation. Such a mount asks for no holds, so where it
has no delegation a plain create costs a round trip that a strict mount may be spared.

**Measured** at 9 ms on a quiet virtual machine, at the primary's site. [The benchmarks](170-benchmarks-up-to-0.2.0.md#with---write-behind) have the ranges, the other places and CephFS.

| ms a file | `cp -a` | `tar x` | `git clone` | `rsync -a` | publish by rename |
|---|--:|--:|--:|--:|--:|
| strict | 26.9 | 26.1 | 28.9 | 68.1 | 37.2 |
| write-behind (the goal was 13.5) | 12.9 | 12.9 | 18.2 | 26.1 | 13.3 |

- **`rsync` cannot meet the goal.** It closes a file, sets its times, opens it again to read, sets its mode, and closes it. If a `close` that wrote nothing
  did not wait, that would be one round trip. But the first promise is of every `close`, and of the file's metadata too. The second open used to wait as
  well; the shadow now answers it.
- **`git`** pays one round trip for each file, and about eighty for its lock files and its two hard links. The strict figure is for three times as many files.
- **64 publishers, and `rm -rf`, reach about half their goals** of 2,000 and 5,000 a second. The guess was that the link or the shadow would bind them. But a centre is as
  quick as a site, and the shadow's part is about a tenth of the mount's processor time. `rm -rf` waits for 3.5 of the kernel's requests for each file, and a publisher holds the directory's lock
  through five. Each takes over 100 µs, mostly to wake an idle virtual processor: on a machine that was busy with other work, `rm -rf` made 5,700 a second, in one run.

| files a second, the median of three runs | one publisher | 64 publishers | `rm -rf` |
|---|--:|--:|--:|
| the mount sleeps between requests | 76.5 | 1,005 | 1,970 |
| it polls for 200 µs, and starts on two processors | 73.5 | 1,199 | 2,531 |
| it polls, and yields to its other goroutines while it has only one (kept) | 76.0 | 1,230 | 2,526 |

Each way of polling ran in turn with sleeping. Beside the first, that gave 76.2, 998 and 1,938.
Polling takes up to a processor while requests keep coming, so only a mount that writes behind does it, and only on a machine with four or more.
What is left is to let the kernel keep names under a delegation, which [has not been shown to be safe](092-kernel-caches.md).

**How it is checked.** [The check](../internal/testing/check/behind.go) and the simulation run a program on such a mount, beside the strict
ones and through the same faults, against a model. `test/differential` passes with such mounts, but it proves little: its mounts contend so
much that only 65 of 10,000 calls were written behind. `test/writebehind` has the directed cases. The model's first version found neither of two planted bugs: its calls came one at a time, in folders too fresh to be delegated.

**What a second reader found.** Each of these now has a test that failed first.

| what was wrong | now |
|---|---|
| A program that was resting when its changes were lost went on to make later ones, so the loss was from the middle. The check's one program is nearly always in a call, which fails. | The user's next change fails too. Failing all of them until an `fsync` was the other choice, but `touch` would then fail with nothing to clear it. |
| Any `close` of the user's used up the one error, even that of an `exec`. An empty file that had never been made then closed with success. | The next `fsync` fails too, and so does each file that was open, as with Linux's `errseq_t`. |
| The overdraft was one window for all holders together, so three who filled a quota at once had answered creates refused, with no fault. | Each has its own, in its own directories, and all together 64 windows. Reserving in the accounts would be exact, but needs a count in each that every end of a session must put right. |
| A project that was still being counted, or a user's second group, could turn out to have no room. | Neither is given a delegation. |
| A shadow was bounded in inodes, each of which can have 128 KiB of attributes. | It is bounded in bytes. |
| A client could name any directory as it ended a delegation, and so recall another's hold, or have one forgotten. | Both numbers are checked. |
| `twinfs trash list`, just after `rm`, showed 36 of 100 files. It names only a directory above. | A delegation records its projects, and a listing first recalls, one at a time, those that are in its own. That is more than it needs, since they may be in other directories of the project. Recording every directory would be exact, but ending a delegation would then cost by its size. |

Nothing was found by pjdfstest, git, MPI-IO on two such mounts, looks through the gateway and S3 straight after each change, or eight users' streams through a
failover, a site's death, a cut, a pause and a kill. Some 46,000 random calls beside a local disk, with links, ACLs, open files, three users and earlier versions, differed
in two ways only, neither of them about delegations: which error a call gives that is wrong twice over, and when a write clears a set-ID bit.
That was put right: the mount had gone by the mode at the last look-up, and now goes by the mode that came with the range lease. It also clears the bits itself when the descriptor was root's,
whose save leaves them. Only set-group-ID without the group's execute bit, which gives no privilege, outlasts a write through such a descriptor.

Two costs are left. A holder that keeps renewing its lease can take 5 s over every recall, and is not barred for it, since barring it would lose its other users' changes.
And each delegation of a dead mount costs its first visitor 1.5 s, however long ago the mount died.

## Later: a holder that will not let go
A third reader found two ways in which a client that lies could keep everyone out of a directory. Each has a test that failed first.

| what was wrong | now |
|---|---|
| A number whose delegation had ended could begin another. Every directory that still had that mark was then delegated again, with no check of rights or of who else wanted it. | The number is retired, as a reclaimed inode's is. |
| A holder that kept ending its delegation and beginning another was never there to be recalled, so the directory was never noted as wanted. | A request to end a delegation notes the directory if it is delegated at all. So a stranger who guesses its number can keep it from the next delegation, which costs only speed. |

## Later: starved by its own delegations
In a storm on a full link, two of 23 such mounts failed 35 saves with `EBUSY`, in directories that nobody else used. The first guess was a delegation left over
from a lapsed lease or a failover. But 60 overlapping saves at a round trip of 300 ms showed it with no fault, in one run of three, and the calls that failed had met only the mount's own delegations.
On so slow a link a delegation ends almost as it begins, and a waiting create at once asks for the next. A call that had just ended one met the next, and gave up after eight.

Now a request that has been refused twice suspends writing behind until it is done, so no delegation can begin ahead of it. Not counting such refusals would have removed
the error, but left the wait with no bound. The mount still asks for delegations that it cannot use on such a link, which costs time.
Those saves now take about 55 s, in two runs; three runs before took over 100 s each, all on a busy machine. [The test](../internal/client/metaclient/writebehind_test.go) scripts the race, so it failed every time.
