# 660. Forcing races in the tests

*2027-01-10.*

## The problem
The gate had refused six submissions of seven, each for a test that fails once in 20 to 200 runs. Reruns find those too slowly.
The last two, [X4532](bugs/X4532-a-promotion-misses-a-running-witness.md) and [X4870](bugs/X4870-a-late-server-is-taken-for-a-silent-one.md), were of one kind: a command ran once, just after a start, and needed a connection that was not yet made.

## The method
The tests were read for more of that kind and of others, and then run with the races widened. [The patch](patches/660-jitter.patch) does that; it is a tool, and is not meant to be merged.

| setting | effect |
|---|---|
| `TWINFS_JITTER=250ms` | the lab freezes each process for up to that long, a tenth of the time; one connection in four is as late |
| with `TWINFS_LATE=daemons` | instead, every connection of a server, mount or gateway is 250 to 500 ms late, and none of a test's or a command's |
| with `TWINFS_LATE=clients` | instead, half of those of tests and commands are |
| always | tests poll every 5 ms and not 50, and log any wait of over 15 s |

**The control.** With their fixes undone, X4532 showed in one run of two with late daemons, and X4870's refusal in the one run with late clients. Both gave the gate's words.

## What it found
**No new race.** There were 792 runs of 657 tests of real grids: about 130 with one connection in four late, 40 with late clients, and the rest with late daemons. They spanned three builds, from 5dfde733 to 53747cb5.
Four failed, none for a fault of its own:

- Two passed the runner's eight minutes, while they compiled on starved cores.
- `TestMountsUnderFaults` had inherited an ignored `SIGINT` from a background shell. It passed without that.
- `TestO6...` stops servers for 0.9 s, and one was dropped. The freezes and the load added to those stops, so this was put down to them, and not run again.

New and changed unit tests of about a second or less ran up to 300 times each, 64,000 runs in all, with no failure.

Three tests were mended by reading alone. No assertion changed.

| test | flaw |
|---|---|
| `inCrowds` and `mountCaching` | they chose a port by listening and closing, so any process could take it before the mount did |
| `restoreOlderThenNewer` | it read a note that only one server has from a wait's report, which leaves out a server that is 200 ms late |

## Wrong guesses

| guess | trial |
|---|---|
| A grid that is stopped loses its ports to other grids, and an old client then fails | `TestALoadedNamespace...` passed with the ports of the link and of one server taken |
| Small files reach the stores in mid-test, and so change a count or escape a pin | 20 likely tests passed with that move 0.9 s late |
| Repeated reads cross the link, and break `TestContentsCrossTheLinkOnce...` | it passed 12 runs of 12 with freezes of up to 100 ms |

## What is left
- **The longest waits use over half of their minute.** Deletions took up to 34 s, and a slow store's mark took 35 s to clear, before 91bba10a. Two such delays in one wait would fail a test.
- **Fixed seeds have new histories at each commit.** That goes for `TestX559...` as for the gate's 32. They replay exactly, so run them on the very commit that is submitted.
- **Midnight UTC.** By reading, a file that is made before it and read after it gets a new `atime`, which a test that compares two mounts' attributes could meet. It was not forced.
- **The cores were overloaded throughout,** which slows the tests too, and so can hide a race that needs a quick test, such as X4484's. One pass meets a freeze at a given moment only one time in ten.
- **Not run so:** the rows of the table of faults, `oracle`, `differential`, `freshness`, `hpc`, `job`, `longcut`, most of `slow`, most tests of over 25 to 50 s, and anything under the race detector.
- **Not read:** the older tests of `posix`, `access`, `s3` and `attack`; `oracle`, `differential`, `freshness` and `hpc`; a part of `commands`; and the unit tests that are unchanged since 0.4.0.
