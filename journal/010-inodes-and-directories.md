# 10. What an inode and a directory are made of

*2027-01-04.*

**Problem.** The goal is 200 bytes a file on disk. Reports need a path for an inode. And
a follower must wait for the link if an answer reads a key that a pending record wrote,
so a look-up in a busy directory must not read anything that a create there writes.

**A directory is two keys.** The inode has the mode and ACL. Its *activity* has the time
of the last change to an entry and the counts of entries and subdirectories. Look-ups
read the activity with `Peek`, which does not wait for pending records. The count makes
rmdir's check one Get, where a scan might cross a million tombstones.

Both keys have times, and `utimes` may set them to anything. We first meant to let the
later ctime win, but then a clock that is stepped back hides changes. So the inode has a
revision, the activity records the revision that it saw, and no clock is compared.

**The name is in the inode.** With the parent alone, finding a path means searching the
parent, which for a report on many files of one large directory is quadratic (reasoned,
not measured). Further hard links are listed under the inode, and one moves in when the
first name goes.

**Measured.** 300,000 files of one blob with two copies, 100 to a directory, names of 22
bytes, catalog included: 193 bytes a file of keys and values, and 109 in a fully compacted
Pebble with default compression and 10-bit Bloom filters. That leaves room for the name.
Less regular names, and levels not yet compacted, will cost more.

On keys in memory and a busy machine, a create with a save took 17 to 24 µs, with 17 Gets
and 8 Puts, and a look-up 3.7 µs. Both include resolving a user's credential.

**Every nameless inode is kept for a while, as an *orphan*,** directories and FIFOs too.
Deleting those at once would save a transaction, but a process can hold them without the
mount's hearing of it.

**Room to grow.** Optional fields are flagged, so a project for quotas costs only the
inodes that have one. An orphan keeps its last parent and name, which a trash would need.

**Checking the rules.** `TestRulesMatchTheKernels` runs 150,000 random calls as three
users against ext4 and compares every errno and tree. Its only failure was its own:
`setfsuid` does not drop the capability that `trusted.*` attributes need. Fuzzing found
that a stranger's empty attribute change moved a file's ctime; it now does nothing.

**Later.** Projects and the trash were built on that room, and add to the counts of Gets and Puts above: see
[entry 40](040-quotas-and-trash.md).
