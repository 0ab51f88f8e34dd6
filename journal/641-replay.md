# 641. Replaying changes for cached readers: built, and left out

[The patch](patches/641-replay.patch) has the code and its tests.

## The problem

Reading a live file again by 4 KiB takes over 20 times as long as on a local disk. Through the page cache it gave `EINTR` beside a writer ([286](286-cached-reads-and-blankets-are-undone.md)),
because the mount's messages raise the kernel's size before the bytes are there.

## What was tried

With `--kernel-cache`, readers of a file of 1 to 256 MiB use the page cache. A child of the mount repeats each change as a local `write` or `ftruncate`, which has the right order. No program may write to such a node, so a writer is given another.
The patch keeps each such file in memory, and its child needs root. Both could be mended, and neither is why it is left out.

| 64 MiB again by 4 KiB, without the open; six runs on a busy machine | ms |
|---|--:|
| tmpfs | 30 |
| direct reads | 661 to 831 |
| replay | 17 to 31 |

Beside another machine's truncations and appends, and a writer here, none of 31,952 reads was interrupted or had a zero.

## Why it is left out

Each of these is right without the patch, and fails with it, in `TestACachedReaderIsLikeAnyOther`.

| | what happens | why |
|---|---|---|
| One program maps a file to read, and then another on the same machine maps it and stores | **The first goes on seeing the old byte.** | They have two nodes. On one node the writer's size would outrun its bytes again. |
| `lseek` to the end, after another machine has appended | It gives the old size. | `lseek` holds the inode's lock, which the child needs. A reply that raised the size would be the old fault. |
| `fstat` of a file that is also running, after another machine has changed it | `EIO` | The kernel will not let the child open it to write. |

The first is a wrong byte, with no pause or fault, in how programs share a database's index. No option's help could excuse that. We found no cure for any of the three within replay.

Data that is read again and again can be [frozen](550-immutable-trees.md), and then reads as fast as this.
