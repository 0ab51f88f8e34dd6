# X983. A failed write could still truncate a file, beside a program that asks about capabilities

- **Found by** a tester of [X976](X976-a-programs-question-ended-a-suspicion.md)'s fix.
- **Showed:** as X976. With the mount paused for 110 ms at a time, 43 of 2,219 failed writes cut bytes off. With no pause, 2 of about 14,700 did.
- **Cause:** the wait for the kernel's truncation was by the clock, and could end before that had been handled. Sizes were also cleared on the guess that the kernel had
  taken the last one that it was shown, which it often has not.
- **Fix:** the kernel holds the inode's lock from before it chooses the size until it is answered. So a size is now cleared only by a request that is sent under that lock, and only if the kernel surely cannot have it.
  - To get such a request before a program's truncation, the mount answers the question about the length of `security.capability` as if there were one. The kernel then takes the lock and removes it.
    A program that asks is still told that there is none, since the kernel goes on to ask for the value.
  - The mount then raises the kernel's size to the file's, and clears those below. A larger one, which the kernel may have kept, can lengthen the file but never shorten it.
  - A write clears only the sizes below its end, and only if it succeeds. Zero stays suspected until a truncating open is known to have returned.
- **Not chosen:** waiting until the kernel's queue has been read. The truncation can be held up before it is queued.
- **Tests:** `TestX983...` in `mount` and on a grid. On real processes, beside a machine that appends and truncates, and with the same pauses:
  8 cuts and 9 wrong lengthenings in 1,718 failed writes before, and none in 3,262 after.
- **Cost:** removing `security.capability` gives `EOPNOTSUPP`, as setting it does. The 100 ms are gone. The rest is for callers that cannot be seen:
  - Lengthening a file to within a size that it had before takes three more round trips. After a change of size, an `fallocate`, or a write through the page cache, takes one more.
  - X552's `EIO` can come for any size between two that this machine has known, if the file is longer than it knows, or the kernel asks no question. An `fstat` or two ends that.
  - Emptying a file gives `EIO` while another descriptor, that was opened with `O_TRUNC`, has not been used at all: [X1043](X1043-an-idle-truncating-open.md).
- **It also brought** [X1041](X1041-a-write-was-taken-for-a-change-by-path.md) and [X1042](X1042-lengthening-needed-the-right-to-write.md), and widened [X1044](X1044-a-programs-removal-of-capabilities.md).
