# 53. Which calls of cp, tar and rsync wait for a commit

*2027-01-04.*

**Problem.** One stream of `rsync -a` took 70 ms a file, and we did not know how much of that the promises
call for. `strace -T` shows it, since a call that commits takes 11 ms at the lease site and any other under 1 ms.

| for each file | calls that must commit | paid before | now |
|---|---|---|---|
| `cp -r` | create with `O_EXCL`, `close` | 2 | 2 |
| `tar x` | the same; its `utimes`, `chown` and `chmod` go inline in the save | 2 | 2 |
| `rsync -a` | those two, then `utimes`, `chmod` and `rename` of the closed file | 6 | 5 |

`rsync` calls `fchmod` between its create and its first write. A change of attributes could go inline only in a
save that already had something in it. Now the process that made a file may begin one with such a change. By the same
rule an empty file in an archive should cost two commits where it cost four (not measured).

**The trap.** `close` does not wait for the kernel's release, so a handle outlives its program's use of it. Had we
asked only whether the handle was there, a `chmod` just after `close` could have returned before it was safe. So
after the first flush, changes of attributes no longer go inline.

**What is left.**

- From the other site each commit is two round trips: to the primary, and the journal back.
- The `close` of a file too large to go inline in the journal (64 KiB at most) is two, as its contents go first.
- `rsync` reopens the file read-only for its last `chmod`. Putting that off would only move the wait to the `close`.

`test/posix/commits_test.go` counts the changes that each tool causes, and a script, since removed, counted the calls
beside the time.
Single runs on a busy machine, ms a file, with the directories' calls shared out:

| | calls | commit e7607eb, lease site / other | now |
|---|---|---|---|
| `cp -r` | 2.06 | 40.5 / 59.0 | 23.8 / 43.0 |
| `tar x` | 2.24 | 37.6 / 58.5 | 26.0 / 46.7 |
| `rsync -a` | 5.24 | 81.3 / 146.9 | 60.3 / 108.6 |

**Later.** Changes of attributes no longer wait for the close: see [entry 73](073-only-written-bytes-wait.md).
Under a hold [they do again](103-attributes-wait-for-close.md).
