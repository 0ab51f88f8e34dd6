# 154. The page cache returns

*2027-01-08.*

**Problem.** [L7](bugs/L7-the-kernels-size-and-pages.md) sent every read past the kernel's pages. But the kernel drops all of a file's pages whenever a direct descriptor is mapped,
which loses what is pinned ([X30](bugs/X30-pins-that-the-mount-cannot-see.md)). And AIO through such a descriptor never asks for the size ([X526](bugs/X526-sendfile-misses-appends.md)).
L7's two rules already made the page cache right, for old kernels.

**Chosen.** `O_RDONLY` and `O_RDWR` use the page cache. `O_WRONLY` and `O_APPEND` stay direct. [X1045](bugs/X1045-a-read-beside-an-allocation.md) had to end first.

| question | answer |
|---|---|
| `O_RDWR` for every caller? | Not for one that cannot be traced. `fcntl` can make it append, the page cache cuts its records, and only `/proc` lets the mount join them (X441). So one look at `/proc` stays, and that for `O_RDONLY` is gone. |
| Go and `mkstemp` open new files with `O_RDWR`. Do their writes now go to the spool twice? | They did: each written page got a twin. The kernel drops those pages before the write returns, so the request's own buffer now stands in for them until then. |
| Does such a file's `fchmod` still wait for its close? | Yes. That is now ruled out only if a page has been read, or a store written back. |
| Ctrl-C, for a program that handles it? | The kernel interrupts no read ahead. So a slow read of pages looks at its caller's signals, and gives way if the caller is in a `read`. |
| Can `pinned.go` go? | No. `O_DIRECT` reads still pin, and it saves their bytes. |

**Measured** on four busy cores at 9 ms, at the far site, twice each in turn.

| | before | after |
|---|--:|--:|
| save 4 KiB, `O_WRONLY`; `O_RDWR` (ms) | 11.7, 11.3; 12.1, 11.3 | 11.8, 11.7; 12.1, 11.0 |
| save 16 MiB in writes of 64 KiB, `O_WRONLY`, whose path is unchanged | 158, 109 | 172, 165 |
| the same, `O_RDWR` | 115, 101 | 146, 111 |
| read 16 MiB by 4 KiB: first; again | 375, 309; 304, 265 | 104, 82; 7, 7 |

**Costs.** A read through `O_RDWR` takes a [mapping lease](094-mapping-leases.md), and its pages get twins in the spool. A write through it is copied once more.

**Undone** the same day: see [176](176-reads-bypass-the-page-cache-again.md).
