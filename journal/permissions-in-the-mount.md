# Servers check permissions; the kernel does not

**Problem.** With `default_permissions` and time-outs of zero, the kernel would fetch
each directory's attributes after looking it up: two requests for each step of each
path. Servers must check everything anyway. So it is off (reasoned, not measured),
which leaves three gaps.

**Supplementary groups** are not in FUSE requests, only in `/proc`. Reading them
every time is slow, and caching them by process misses `setgroups`. The mount leaves
them out when an inode seems to treat all groups alike, and says so. The server
refuses anything that they could have decided, in either direction, and the mount
asks again with them. A wrong guess costs a request, never a wrong answer.

**FIFOs and sockets** are opened by the kernel with no check and no request. The
look-up is the only chance, so for those inodes the mount reads the caller's system
call from `/proc` and asks a server. That is right for ordinary programs, but
[is not a defence](../docs/posix.md#exceptions).

**`ls -l`** looks every entry up several times, with each step of its path. Answering
from `READDIRPLUS` needs a time-out above zero, which would also serve other
processes and opens. Answering from our own copy and returning `ESTALE` to a later
open fails too: `mkdir` and `O_EXCL` give `EEXIST` on a look-up's word alone. The
system call in `/proc` settles it: only a `stat` or `getxattr` is answered from a
page fetched ahead. `ls -l` of 20,000 files made 2,500 and 3,121 requests in two runs
on an overloaded machine, where each pause of 5 ms starts the scan afresh. The
kernel's own requests come to six look-ups a file.

**Later.** Pages fetched ahead gave some programs old sizes, so only `ls`, `du`, `tree` and `find` now get them
([what-a-mount-may-reuse.md](what-a-mount-may-reuse.md)). Most steps to directories now cost no request
([leases-on-paths.md](leases-on-paths.md)).
