# 81. Differential testing against a local disk

*2027-01-05.*

**Problem.** Ordinary MPI jobs [lost data](073-only-written-bytes-wait.md) that fifty million judged calls had not. The judges expected
what the mount did, and the older comparison with a local disk opened and closed a file within each step.

**Options** (only the last was built).

- *A model of the whole file system.* It would share its authors' beliefs about POSIX, which were the trouble.
- *A local disk, and exact agreement.* Written bytes may rightly lag, so the test would have to sync after every write, and so hide the bugs.
- **A local disk for every answer but contents and sizes,** for which a small model (`internal/testing/visibility`) gives the allowed set.
  The disk checks that model at each read. Each case of 100 calls leaves out a random half of the calls and flags.

**Does it find what we knew of?** On 3d35acd, through `-mounts`, 38 of the first 96 cases failed. With their shrinking, that took 64 s.

| the old mount | first found in case | shrunk to |
|---|--:|--:|
| put off a truncation | 2 | 6 calls |
| renamed a file without its written bytes | 5 | 8 |
| did not bring a reader up to date at `fsync` or `msync` | 11 | 8 |
| kept a lock after the `close` that freed it | 18 | 5 |
| showed no file though its `open` had returned | 34 | 3 |
| ignored `RWF_NOAPPEND` | 48 | 5 |

None of those 96 shrank to a mapping's overwriting its neighbour's bytes. A recorded case has that, and all nine recorded cases failed.

**What it found in the new mount.**

- *The kernel's size lagged the view's* (case 5, and at least nine more). After `fsync` or a lock, a mapping gave `SIGBUS` on what another
  machine had added, and an append left the offset short. Invalidating the attributes does not help, since neither path asks for them.
  FUSE has no message that sets a size. Storing the last byte in the page cache does raise it, but could overwrite a program's store
  to that byte. The kernel raises the size before it copies, so the mount sends that message with a byte that cannot be read.
  If a kernel changes that order, `mapping-grows.txt` will fail.
- *A refused `flock` upgrade kept its shared lock* (case 427). Linux drops it, so of two holders that keep asking, the second succeeds.
- *A save that changed nothing took another mount's generation for its own* (case 947), and so left the kernel's pages and size as they were.

Two disagreements were the test's own (cases 768 and 881): it expected more of `O_SYNC` and `O_DIRECT` than a disk gives.

**What it does not try.** Calls are made one at a time. No write goes over another mount's unsaved bytes, until mounts have leases on ranges.
