# 671. Breaking relays, containers and atimes

*2027-01-10.* Someone who wrote none of [551](551-the-day-of-last-reading.md), [561](561-a-data-set-at-the-centre.md) and [562](562-commands-in-a-container.md) read them, and tried them on real processes, as several unprivileged users.
No byte was lost or served wrong. Four faults made a file that was in use look cold, so that a purge would have deleted it, and two were ways in. All six are fixed.

| | |
|---|---|
| [X4891](bugs/X4891-cached-files-look-unread-after-the-upgrade.md) | after the upgrade, a mount showed all that it had cached as unread |
| [X4881](bugs/X4881-a-copy-by-the-stores-leaves-the-atime.md) | a copy that the stores make was no read; another tester found it too |
| [X4892](bugs/X4892-find-takes-atimes-from-a-mounts-cache.md) | `twinfs find` with no credential missed reads in snapshots |
| [X4893](bugs/X4893-a-file-loses-its-trees-reading.md) | links and restores dropped reads |
| [X4894](bugs/X4894-a-container-reaches-beyond-its-bind.md) | a container reached beyond its bind |
| [X4895](bugs/X4895-a-revoked-credential-keeps-its-pins.md) | a revoked credential could list and release pins |

## What a container may reach
The checks of who is calling were the same both ways. But a container's own network had been what kept it to its bind. The options were reasoned, and only the last was built.

| option | |
|---|---|
| Warn in the manual. | An upgrade would open every such container, unasked. |
| Call only those whose user namespace is their user's own. | A confined process can make one. |
| Keep each connection to the directory that it asked by. | This is the right end. But commands walk from the root, and the trash, keys, shares and quotas all look beyond a directory, so each needs a rule of its own. |
| **Call only a process that has the whole grid, unless the mount is told to trust all.** | The kernel says that it asked by the mount's top. `/proc` can only add a refusal, for a read-only bind. |

A container on the host's network is not confined, and was not under 0.4.0: see [365](365-commands-keep-the-mounts-rules.md).

## What held
- **A relay's disk.** With files cut short, deleted and zeroed, and both relays restarted, a new mount read every byte right. So it did after a pinned file was patched, and after one was cut and extended.
- **Pins** by a symbolic link, by `..`, of a snapshot, of an immutable tree and of a directory since deleted. Absurd times are refused. A second user could neither pin nor release the first's, and one with no account got nothing.
- **In mid-upgrade,** old and new mounts read and saved through old relays, new ones and one of each, with old servers and with new. Pins are refused until the end, and an old relay is shut out after it.
- **Containers.** 80 commands in turn and 40 at once used up no places. A second user was refused what the first had closed.
- **Scoped tokens.** `du --by-age` is refused, `find -atime` keeps to the scope, and their reads are noted.

## Left
- While a relay is still 0.4.0's, `--via` can fail with the advice to log in. With new relays and old servers it took 4.8 s to take the direct route.
- A pin is listed as `whole` though its blocks' files are gone, until the pin's own file is too. Running it again fetches them.
- A pin does not count as a read. `cp -a` from a snapshot gives the copy the `atime` that was set, with no reads.
- Only read, and not run: salvage after a history of reads, which errs towards listing a file; guests; the limits on pins.

## Changed tests
| test | verdict |
|---|---|
| `killedMount` holds `ForkLock` | As strict. It asserts the same. |
| the relay refuses an unmapped user | As strict. The mapped one is now meant to pass, and a guest's way to a store was added. |
| the refusal for want of a credential uses `cat` | As strict. `ls` now works through a mount, and both phrases are still demanded. |
| blocks, reads and digests | Stricter, or the same. A patched block may take two reads, for three; a streak is credited with only what it fetched; the digest is only named. These three were taken to be the ones meant. |
| `saveplan` sends attributes with the save | It follows the design. `TestAttributesGoAheadOfBytesThatWaitForAStore` holds what the old row protected. |
| the discard in mid-upgrade | Stricter: it says which version must stay. |
| X4532's | They only add to a new test. |
| X3766's | **It tested nothing,** and nor did X3929's or two of X3620's, since retirement no longer decides what is counted. They now wipe the counts, as 0.4.0 would have left them. X3766's fails again, as it should. |
