# X1086. A moved directory can be locked twice if it was opened twice first (not the mount's to cure)

- **Found by** [X1084](X1084-a-moved-directory-was-locked-twice.md)'s fixer, as what that leaves.
- **Shows:** as X1084, if both nodes are open before either is locked, or if the lock's owner is outside the mount's process namespace.
- **Cause:** the kernel tells the mount of no lock on a directory.
- **Tried,** on real mounts, and dropped. Both passed the test, but fail programs that take no lock at all:
  - Treating any open as a lock. While another program merely had the moved directory open, opening `.` from within it gave `ESTALE` 100 times of 100, against none before.
  - Doing so only for an open by name. That spares `.`, and so leaves the bug there. But the kernel will not move a directory during another rename between directories:
    beside a loop of those, listing the directory by its new name gave `ESTALE` 86 times of 100, against none before.
- **Left to try:** nothing that is known. The mount can act only at the open, when it cannot know whether a lock will follow.

**How it ended.** (1) FUSE sends nothing for a directory's `flock`, so the mount can act only at the open. (2) With one node for the moved directory, the kernel fails innocent opens with `ESTALE`
([041](../041-what-a-mount-may-reuse.md)); with two and a refusal, so does the mount, as above. (3) So there are two nodes, each with its own locks. It takes a second machine to move the directory, and such a lock never excluded that one.

**Tests.** `TestX1086...` pins both locks, and that opens by the new name exclude each other.

**Attacked,** by reading only: no flaw was found in the proof.

**Since [399](../399-tests-that-asked-for-too-little.md):** it is a known issue again. A marked test asserts the right answer, and no test demands the wrong one.
