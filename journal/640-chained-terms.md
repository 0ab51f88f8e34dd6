# 640. Chained terms for live directories

## The problem

Each name on a path is a request, and three where the kernel checks permissions: a look-up, the attributes, and the ACL ([353](353-the-kernel-checks-permissions.md)).
Only a time-out removes any. But that starts when its borrower wakes, which may be after the lease ([205](205-lending-directories-names.md), [271](271-no-name-can-be-lent.md)).

## What was chosen

A kernel that checks permissions needs two terms for a step: that of the directory's attributes, and that of the name. They are renewed hand over hand, so one of them always ends within the lease.
[chain.go](../internal/access/mount/kernelcache/chain.go) has the rules. These choices were made by reasoning, and the other way was not built:

- **The gate waits, and sends no `INVAL_ENTRY`.** That message needs the directory's lock, which the gate's own caller may hold, and a killed mount could wait for it for ever.
  So terms are at most 256 ms, and a name that is looked up again and proves right is passed at once. Nothing needs a new kernel.
- **Only directories are lent.** A file's name rests on all of its directory's entries, so each new file would stall that directory's readers for a term. And files' attributes carry the rules for sizes and pages.
- **The attributes are voided under the cache's lock,** as the callback ends. That covers recalls, failovers, revocations and evictions alike. 205 had to put off its answers to recalls; here no writer elsewhere waits for a term.

The rules that count on seeing each step needed these cures:

| rule | cure |
|---|---|
| flags on stale paths | a stale answer ends all terms, and nothing is lent on a path that is in doubt |
| `..` from a directory that has been moved | nothing above it gets a term of attributes |
| two renames cannot both win | a directory that has been lent gets a new node under a new name |
| a dead client's late move | every user's changes name the directories that are lent |
| early look-ups | the last directory of such a call is not lent, and a loan voids an early answer |
| a rename here takes the name's term along | it waits until that has run out |

## Why it is an option

- A late term of attributes is seen by a call that reaches the directory by no name. It needs only that one term.
- An open directory's ACL is kept until its term is cleared away, which a frozen mount cannot do.
- The kernel's time-outs stand still while a machine is suspended, so both terms of a step can outlast the lease. That is the one case in which a name can be wrong. It was reasoned, and not run. [731](731-no-loans-where-the-kernel-can-sleep.md) closed it.
- With a centre's credential the kernel does not know of a revocation.

**Names alone would have none of these,** on a mount whose kernel judges as the servers do. With no attributes lent, every step passes the gate. That is the third row below: a build in which `LendAttrs` lends nothing.
It could be a site's default. It was not made so, since it spares a save one request in 13, and would change the paths of every test of mounts.

## Figures

An ordinary user makes a `stat` of a path of eight names, and root saves small files into a directory two names deep. Times are of four runs of 2,000 calls, on four cores of a busy machine.

| | requests for the `stat` | µs | requests for a save |
|---|--:|--:|--:|
| the kernel checks nothing, as in 0.3.0 | 9 | 512 to 951 | 8 |
| it checks, as on a site's mount | 25 | 1,486 to 2,475 | 13 |
| ... and names alone are lent | 18 | 983 to 1,172 | 12.1 |
| `--kernel-cache` | 3 | 267 to 675 | 10.3 |

So the option wins back more than the checks cost a path, and half of what they cost a save. **The default has won back nothing.**
The three that stay are the file's look-up and attributes, and the root's ACL, which the kernel never keeps. A save's directory has its attributes asked for twice, and its new file once. [642](642-reading-cell-by-cell.md) has whole programs.

Work that changes directories was timed once, on 302 names at a centre. Without and with the option, `tar -x` took 11.6 and 12.5 s, `chmod -R` 5.6 and 5.6, and `rm -r` 5.9 and 5.5. The rate of saves was not measured.

## Checks

`test/freshness` runs a second time with the option. In one more run, a build held one reply with a term in 150 back for 0.9 to 1.5 s. It gave 60,776 right answers and no wrong one, through 35 freezes and 17 cuts. That was before the last of the wrong guesses below was mended.
One simulated seed in eight has the option, and threads there wake late. A model in `kernelcache` holds replies back, freezes the mount past its lease and then releases them, 800 times.

| broken on purpose | caught by |
|---|---|
| no attributes are voided at a recall | `test/freshness` within 3,000 checks; the model |
| the gate stays open | `test/freshness` within 9,000; the model; `-plant gate-stays-open`, in three seeds of four |
| the gate ignores the lease's end | the model |
| a term counts from its reply | the model |
| a term is given beside an uncovered one | the model in two of the four directions; a test of all four |
| a look-up does not wait for late attributes | only a test of its own |
| `..` from a moved directory; a rename here; a centre's closed directory | one test each in `test/caching` |

The cures for stale paths, two renames, late moves and early look-ups have no test that fails without them. The tests in `test/mounts` of racing renames and late moves passed once with the option forced on.

**Wrong guesses.** The first model caught three of nine flaws. Its threads woke late one by one, and seldom two neighbours together.
Two tests on a real kernel passed without their rules, since the terms ran out while they read a metric.
And a name that proved right was at first passed even if its mode had changed, which left the kernel only one reply from which to learn that.
