# 670. Breaking lasting caches, the spool and copies

*2027-01-10.* A review of [510](510-repeating-late-work.md), [511](511-caches-outlive-a-failover.md), [522](522-middling-saves-inline.md) and entries [531](531-lanes-leave-grpc.md) to [534](534-copies-within-the-grid.md), by someone who wrote none of them.
No loss was found. All three bugs came from reading the code, and none from the runs below.

| bug | |
|---|---|
| [X4880](bugs/X4880-a-copy-of-many-runs-is-too-large.md) | `twinfs cp` could not copy a file of 4,000 long runs |
| [X4881](bugs/X4881-a-copy-by-the-stores-leaves-the-atime.md) | nor did it move a long source's atime |
| [X4882](bugs/X4882-a-trail-runs-on-across-a-fetched-state.md) | a fetched state could leave a hole in a server's trail. Only the trail's own test forces that |

## What held

Each is one run on real processes and mounts, with disks in memory, on four shared cores. The programs were not kept, since they go by the clock.

| what | how | judged by |
|---|---|---|
| caches | 32 rounds, each with one or two switchovers, kills or pauses of the primary. Files were written, renamed, linked and truncated before and after each, ancestors exchanged, and modes, ACLs and attributes changed. One reader was frozen throughout two rounds in three | a local tree, as root and as a user, on both kinds of mount. 2,739 callbacks were resumed |
| ... in mid-upgrade | 21 such rounds, with a metadata server, three stores and two mounts of 0.4.0 | likewise; 441 were resumed |
| ... of a lost history | a frozen mount had cached a save. Then every disk went back, or a promotion was forced, and a switchover followed | it read the older contents |
| ... and rights | a frozen centre's user left a group or was unmapped, before and after a switchover. Its credential was revoked before one | the first read was refused |
| the spool | 15 files of 50 to 70 MiB, three at a time, on a spool of 30 MiB that another program kept filling, while stores were killed | reads before and after `close`. No write failed |
| copies | 71 rounds of ten random copies, writes, truncations and mapped stores in two files, while stores were killed. The source was removed before half of the closes | a model, and `fsck` |
| ... at the edges | a full quota, `ulimit -f`, a setuid target, a source that had grown elsewhere, and one that was removed, replaced or overwritten within 0.3 s of the start | `cp`'s errors, and sums |
| digests | files from before, during and after an upgrade, and four that were open across its end and lost stores. Then a store was wiped, one went back, and a disk left and returned | reads at both sites, and `fsck` without `--verify` |
| repeats | 839 saves while stores hung for 0.5 s or were killed; at least 32 requests were overtaken | reads from each site's stores alone, and `fsck --verify` |
| lanes | 149 saves of 9 to 19 MiB, under killed and paused stores and a centre's cut paths | each read at once on another mount, and `fsck --verify` |
| `inline_middling` | 629 saves of 128 to 256 KiB, across four failovers | likewise |

**A false alarm.** A user who had been mapped again was sometimes refused for 10 s. That is the mount's refresh of its map, as the manual says.

## Not tried

- A restore from a backup under a suspended cache. It restarts every server, and so empties every trail.
- A spool that gives `EIO`, and a write that fails for want of one. Both were only read.
- Malformed frames on a lane, beyond its own tests; rot in old and new blobs; and a source whose blobs are deleted in mid-copy.
