# 205. Lending directories' names to the kernel: built, and taken out

It about doubled the rate of reading small files again, but a pause could have cost a right answer. [The patch](patches/205-lending-names.patch) has the code.

**Problem.** Each step of a path was a request. [092](092-kernel-caches.md) gave up time-outs because one runs from when its caller wakes, which may be at any time.

## Options

Only the last was built. The rest were rejected by reasoning.

| design | verdict |
|---|---|
| Long time-outs, and `INVAL_ENTRY` at a recall | It needs the parent's lock, which the mount's own `rmdir` holds. A killed mount could wait for that lock for ever. It also breaks `getcwd` and detaches mounts, so a `chmod` or a failover must not cause it, and that takes a new subject |
| The same with `EXPIRE_ONLY` | It has the same lock, and needs Linux 6.2 |
| No recall: each path's last request repeats the skipped steps | `..`, `O_PATH` and `EISDIR` send no request. They would be wrong after any change, on a healthy grid |
| **Short terms, which a recall waits out** | Built. It needs no message to the kernel and no change of protocol |

## The rules

1. Only a directory's name is lent, for 16 to 128 ms. So every path ends with a request.
2. The term lies inside the cache lease, and callbacks on the directory and its parent are *pinned*: no recall or surrender is answered until the term is over. A frozen mount's loans end before its lease.
3. Everyone must be able to search both the directory and its parent. One with extended attributes may have an ACL, and is not lent.
4. A term counts from the borrower's next request, or from when `/proc` shows that its thread has run. A loan that may have outlasted its pin is in doubt, and no time ends that. Each request below it repeats the step as its caller, and gets `ESTALE` if that fails.

Three other mechanisms counted on seeing every step.
A walk with a flagged step now waits for all loans to end. A lent directory gets a new node under a new name, so that two renames cannot both win. And every user's changes name it as [followed](bugs/X1060-a-path-that-leaves-by-dot-dot.md).

**A wrong idea** was to refuse each thread only once. The kernel swallows an `ESTALE` from a revalidation, and asks again.

## Closed trees: built, and taken out

The first version also lent a step if whoever could pass the step before could pass it, and the directory had its parent's audience. A path in a group's closed tree then cost 3 requests. It passed the stress test, whose paths all start at the top.

An attack broke it. A stranger with an old descriptor or working directory *inside* the tree took a lent step unchecked. That let them `stat` the subdirectory, and list it if its mode was 0744. By reasoning they could also watch it.
The gate could check the step, but cannot tell `stat` from `fstat`, and a watch sends nothing. So closed trees gain nothing yet. [The patch](patches/205-closed-trees.patch) has the code, from before rule 4 used `/proc`.
A mount that admits only one user could lend whatever that user may search.

## Measured

These runs were made before closed trees were taken out, and before rule 4 used `/proc`.

A path of 20 directories costs 1 request, where it had one for each step. The rates are from a centre, on four cores of a very busy machine, in alternate runs.

| | before | after |
|---|---|---|
| small files read again, a second | 923, 1,429, 594 | 1,897, 1,397, 2,107 |
| Python starts again, times a local disk | 3.9, 7.0, 6.2 | 2.4, 4.3, 3.0 |
| `ls -lR` again, likewise | 68, 117, 117 | 14, 30, 34 |
| trips for a small save | 1.97, 2.02 | 1.98, 2.07 |
| trips a file for `cp`, `tar`, `rsync`, `rm` (one run) | 7.8, 7.5, 25.6, 4.4 | 8.0, 7.8, 25.9, 4.5 |

`test/freshness` passed 156,069 checks, through 40 freezes and 20 cuts. Each rule was then broken on purpose.

| flaw | caught by |
|---|---|
| files' names are lent | that test, within 12,000 checks |
| nothing is pinned | within 18,000 |
| audiences are ignored | within 22,000 |
| no gate | the simulation's `-plant late-borrower`, in 3 of 8 seeds. The stress test was not tried, as a freeze seldom catches a loan on its way |

## Costs

- A change of a busy directory's place or attributes waits about 140 ms. To spare `tar` and `rm`, a mount that is making changes lends only after 16 look-ups with no change below.
- Once a mount has written behind, for any user, it lends nothing.
- A program that is inside a directory in doubt gets `ESTALE` if that has been moved or closed, until it follows a path again.
- The first version did without `/proc`, and I guessed that a silent borrower would be rare. Any idle thread whose last call was an `O_PATH` was one, and jobs inside got `ESTALE` after a rename, in 12 of 12 tries.

## Why it was taken out

1. The mount is frozen between deciding on a loan and sending it, or the borrower is stalled.
2. The lease ends. Another machine replaces the directory with a symbolic link, or closes it.
3. The term begins. An open of `dir/../f` leaves the old directory with no request, so it never meets the gate, and opens the wrong file. `O_PATH`, `inotify` and `EISDIR` go wrong likewise.

This is reasoned: 12 freezes did not show it. It follows from any time-out above zero, since the kernel counts that from the caller's waking. Invalidation has the same hole for as long as the mount is frozen.
I knew of it while building, and wrongly took it for a limit that could be documented.

It would be sound if the kernel took a deadline in place of a time-out. It is sound today for a tree that never changes, such as a snapshot.
