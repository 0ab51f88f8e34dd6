# 441. Five attempts at the mount

Each of five open bugs got a patch, which was built and run. None was kept. The work on the fourth led to the fix of [X4220](bugs/X4220-a-lost-range-lets-its-holders-stores-through.md).

## X4002, a slow save's bytes

[The patch](patches/441-a-speaking-holder-is-waited-for.patch) waits for a holder of written bytes for as long as it speaks. The bug's script fails without it and passes with it, in one run each.
`TestAHolderIsWaitedForWhileItSaves` and `TestAHolderCannotRestartItsTime` fail, and rightly: whoever may write a file could then keep all others from it, which [90](090-range-leases.md) had ended.
The minute also ends the wait for an honest mount that renews its lease while its save is stuck. The primary sees no upload's progress, so it cannot tell the three apart.

The rest was only reasoned.

| option | verdict |
|---|---|
| A longer limit | The same bug on a narrower link |
| The waiter gets `EBUSY`, as in [144](144-the-waiter-pays.md) | Still an error that a full link causes, and the waiter may itself be a save |
| The holder reports its upload's progress, and `twinfs evict` lists and ends such holders | The likeliest cure. It changes the protocol, and widens X3553 from directories to files |
| A late save skips the bytes that others have since overwritten | Right for plain writes. But a lapsed lease also loses ranges to appends, to a longer size and to its cap, and those bytes would go in silence. It needs a new stored set |

## X4061, a mount point that is made again

With the mark on the parent, under the mount point's name, the tests of X4061, X3959 and X3614 pass. A copy that also makes the parent again loses the rival's result as before.
So the bug only moves, and stays where there are no extended attributes. Sibling mounts would share one directory's room, which held 73 marks here, and nobody would remove that of a mount which never returns.
The grid is the one place that both mounts surely share. A mark there is a new record and a new request, and was not built.

## X4060, a neighbour's `fsync`

With `other == job` taken out of `closedDirs.report`, only a session's end opens its directories. X4060's test passes.
`TestNothingIsBuiltOnALossUnawares`, `TestJ34...` and `TestX3707NorDoesItsFsync...` fail, since a job that has been told cannot go on, and nor can a login shell.
In J34's test and in X4060's alike, the process that lost the change lives, and the mount sees an `fsync` from its session. A cure needs an acknowledgement that no program makes by chance, such as a new command.

## X4290, an open file's lock on a range

X4161's fix, widened to such locks, passes X4290's test and lets a sharer of the lock store through it.
That raised the question of whether X4161's fix was safe at all. It was not, and X4122's had a like hole: a tester found both at the same time, as X4220.

The kernel names nobody at a write-back, so each rule here chooses between an `EIO` for a bystander and a loss for the lock's next holder. Where the file could have been inherited, it is now the `EIO`.
What is left is X4161 and X4290 on one side, and X4291 on the other.

## X4110, a paused client

The cache gets the same arguments before and after a hidden pause, so no rule within it can answer the first time and not the second.
With `Cache.Answer` answering nothing, X4110's test fails at its first step, which demands a cache.

| median of 100 `stat` calls on `a/b/f` at a centre, 9 ms from each site | run 1 | run 2 | run 3 |
|---|--:|--:|--:|
| with the cache, ms | 0.10 | 0.14 | 0.14 |
| without, ms | 71 | 71 | 73 |

A first measurement showed no cost. That mount had made the directory itself, and so probably answered under its hold.
The other cure is a clock outside the guest. This kernel has neither `ptp_kvm` nor `vmclock`, and the machine shows no real-time clock, so none could be run.
