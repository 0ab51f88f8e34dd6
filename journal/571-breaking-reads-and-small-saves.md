# 571. Breaking the reads and the small saves

A second reader went through entries 465 to 468 and 485 to 490 before their release.

## Emptying the kernel's cache

[Entry 490](490-the-kernel-keeps-snapshots.md) only let loans run out ([X4560](bugs/X4560-the-kernel-keeps-a-snapshot-that-has-ended.md)).

| way | |
|---|---|
| Empty it before answering a recall | The command would then return only once the cache was empty. But every `mkdir` in the project's top recalls the same subject, and emptying a large cache could outlast the lease. Not built |
| Ask again at each recall | A recall comes before its change, so the answer may still be yes. Not built |
| One message that ends all of the mount's names (`FUSE_NOTIFY_INC_EPOCH`) | It would detach bind mounts and break `getcwd`, in the live tree too. Not built |
| **Ask twice a second while anything is lent** | Chosen. The mount's cache answers, so it costs only the lease. It empties only at a real refusal, and needs nothing new of the protocol |

Names go by `FUSE_EXPIRE_ONLY`, which detaches nothing. A kernel that does not announce that is lent no names. The messages are sent twice, since the kernel may take a reply's term after the first.
The terms remain for a mount that is frozen or cut off. Like a drop of pages, an expiry waits for the mount's own replies, so none is sent while the servers merely do not answer.

On a real kernel and a loaded machine, names went 0.19 to 0.47 s after the command returned, in ten trials: deletions, a `chmod` of the top, a revoked credential and a removed user. Bind mounts and `getcwd` survived. The cost to a warm read was not timed.

**What is left.** Whoever has a node open can still `fstat` it, as on a local disk. Through an administrator's bind mount, a user who has never reached the mount sees the names that others have been lent, if their modes allow.
A mount that is killed while an expiry waits for one of its look-ups may need its connection aborted. That was reasoned, and not tried.

## The stored format

Every reader and writer of an inode's key, a head and a pedigree was read. The encoding is sound: no path drops the other owner's part, a head lodges only behind the gate, and a value that cannot be split counts as damage.

One consequence was a wrong answer. Repair writes inodes' keys, so a salvage listed files that the lost history had never changed ([X4561](bugs/X4561-a-salvage-lists-files-that-were-only-repaired.md)).
Entry 468 had called that the safe side. But one snapshot during an outage repairs a whole project, and older contents were offered as lost work.
Comparing `ctime` with the time of the fork would rest on clocks, and a count in the value would change the format. The fix goes by the layout's version, which is never below the record of the last save.

`fsck` does not count `H` keys, as it did not before, so it would not notice one that had leaked. No way to leak one was found.

## What else was tried

Nothing else was found, by reading or by running.

| on real processes | |
|---|---|
| about 2,400 random changes, and 75,000 reads around them | Each was compared with a local disk's answer. Up to seven mounts and three users took part, with and without the kernel's checks and write-behind, in directories that were kept busy. There were overwrites, renames, links, modes, owners, ACLs and snapshots, in projects with versions |
| the same run, through an upgrade | It began on 0.4.0, and went on with mixed servers and mounts, and through `finish-upgrade`. So it had files of both formats |
| ... and through faults | Two failovers, frozen mounts, a wiped store, a drain, and a restore from a backup. `fsck` found no damage after the failovers, the repairs and the restore |
| 6,000 names in one directory | Look-ups in order and at random, between changes from another mount. Exclusive creations gave `EEXIST` just when they should |
| quotas and modes that change under a stream of creations | Each held from the next file on |

One answer differed: a rename whose source is missing and whose target's directory is closed gave `ENOENT`, where the local disk gave `EACCES`. POSIX allows either.

**Not tried:** an older kernel, a mount frozen with a loan out, cuts between the sites, a directory larger than the cache, and moulds under a load that keeps the sequencer full.

## The tests that were eased

| test | verdict |
|---|---|
| a snapshot's added bytes, from 25 to 26 | Sound. Four runs gave the same 25.28, and a save writes 37 bytes fewer than before in all |
| a save's reads, and an inline one's allocations | Sound. The limits rose by one and two in one commit, and are 9 to 10 and 83 to 90, where 0.4.0 had 27 to 30 and 127 to 145. The reads are exact. The allocations varied by 0.14, and have 5 to spare |
| five requests allowed | Sound. Without callbacks by name the test of a busy directory makes 250, and fails. A round is repeated until it is cached, and the package's tests passed three times each while starved |
| the model's floor, from 5,000 to 3,000 | Sound. Its seeds are fixed, and three runs gave 4,715. The floor only shows that the model is not idle. With the touch of an absence or of a hold left out, it fails at once |
| `TestX880...` | Sound, and no weaker: it counts all that it did, and more packages. It stands at its limit of 12, and refused this entry's new test until that was marked |

`TestWhatTheKernelKeepsOfASnapshotLetsNobodyIn` allowed 100 ms beyond a term, which a late wake could have passed. The emptying now comes seconds earlier. So only `TestALoanEndsATermAfterAnyOfItsUsersIsShutOut` still tests the term itself, with a user about whom no answer comes.
