# 152. An append is shown once it is saved, and its lease changes hands between calls

## Readers

An unsaved append has no place, since another machine's may be saved first. A read used to hold the place with a lease on the whole file. That lapses in a cut (X1099), and did not cover appends made during a stat (X1432).
Saving had been tried, and lost bytes (X1098). With [149](149-only-a-writer-drops-its-bytes.md) it cannot, so the lease is deleted.

- A read that reaches unsaved appends saves them. If that fails it gives `EIO`: a short answer would hide a program's own writes.
  A save under a lease waits for no recall, so it is safe while the kernel has a page locked.
- A stat saves them too, unless the mount leases the whole file. It answers as of that save, and counts later appends as later calls. If the save fails it shows the size with the appends, so that `ls -l` works in a cut and a read meets the error.
- Python's `WatchedFileHandler` makes a stat for every line, which would be a commit each. So after the first, a lone appender asks for the whole file.

Holding appenders back during the save was considered. It is simpler, but `tail -f` would hold a job to about one write for each commit.

## Records that the kernel cuts

If the mount cannot read a record from its caller's memory, any request of 256 bytes or more may have more to come (X341). Such an append takes the whole file's lease.
A recall, or a timer, then runs `touch -c` on the file's node. The kernel holds the inode's lock through a whole append and takes it for the touch, so the touch arrives between two calls, and the lease ends there.
Until then it takes every append, even if it has been recalled or has lapsed.

| way to find the moment | outcome |
|---|---|
| A pause of 20 ms | Tried before. Records still tore. |
| A thread of the mount's | If the mount is killed, a thread that waits for the inode's lock keeps the connection open for ever. |
| `setxattr` by a child | The shell has none, and the mount's own program is large to start. |
| An append by the shell | It raises `IN_CLOSE_WRITE`. |
| `chmod` | It is harmful if the path ever leads elsewhere. |
| `touch -c` | Chosen. |

It costs a fork and two commits each time that the lease changes hands. After 10 s the lease lapses. If another machine then appends inside a record, the rest is refused (X1761).
