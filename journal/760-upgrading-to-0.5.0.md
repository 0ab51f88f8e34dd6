# 760. Upgrading to 0.5.0

*2027-01-10.*

**Problem.** The tests upgraded only from 0.4.0, under a load of small files. But grids also run 672658a4, which has the same protocol and is older.
And [large repeats](611-repeating-large-uploads.md), [shared first hops](630-sharing-the-first-hop.md), [summonses](650-three-promises-restored.md) and [copies through a mount](633-copies-through-a-mount.md) had never run beside either.

## Chosen

| question | answer | what else was weighed |
|---|---|---|
| Where is 672658a4 named? | In `deploy/releases`, as 0.4.0-pre, so both tests that go through that table cover it | A second list in the tests would have been forgotten at the next release |
| How is an old store made slow? | This build's lab runs the old program (`twinfs up --program`), and narrows that store's path | The old lab slows nothing. Restarting a new lab's nodes on the old program lets this build touch the disks first |
| How do later releases get this one's disks? | They build it, and it fills a grid, now with reads' days, a frozen tree, a share and a copy too | Stored disks would be tens of MB, and their credentials would expire |

## What ran

All on four cores, with disks in memory.

| | outcome |
|---|---|
| The disks of 0.1.0, 0.2.0, 0.3.0, 0.4.0-pre, 0.4.0 and 0.5.0, after a power cut | each opens whole. 39cf0818 differs from 0.3.0's commit only in the table |
| `TestABusyGrid...`: 29 workers on two old mounts and two new, a relay, 400 Mbit/s, and one store at 80 | no error from either build, with the metadata servers first or last. An upgrade takes about two minutes |
| Once, by hand: 12 MiB saves from a new mount, while one store at a time gets 20 Mbit/s | eight repeats won, among old stores and mixed ones, under an old primary and a new. The slowest save took 0.8 s, for 5 at that rate. An old mount read every byte, and `fsck --verify` was clean |
| Once, by hand: 24 writers of 2 MiB at a centre, at 400 Mbit/s | 38 to 51% of the bytes began at the other site, in each of those mixes |
| 672658a4's 142 commands with their flags and defaults, its settings, metrics, JSON and Go API, against today's | none is gone or has another default. [The changelog](../CHANGELOG.md) has what behaves otherwise |

The test in the gate does not assert that a repeat happened, since that depends on timing. On paths with no limit no first hop was shared, as nothing queued.

## Wrong guesses

- **That a node which skips a release could go back.** It is refused clearly, but has by then marked its disk, since it writes protocol 7's formats from its start. The way out is to stop the whole grid, which the test now does, and the manual says.
- **That [X4481](bugs/X4481-a-stopped-mount-holds-up-an-upgrade.md) was the client's alone.** The mounts that hold up this upgrade are 0.4.0's, which cannot be changed. Their farewell was dropped by the primary, and so could be saved there.

One piece of code still served a protocol before 7: a store wrote a plain milestone where 0.2.0 would look for it. It is gone, and the reader stays.
