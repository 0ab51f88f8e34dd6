# 536. Queued direct reads

*2027-01-10.* Without `FUSE_ASYNC_DIO` the kernel finishes each direct read before it takes the next, so a queue of 32 was served like one of 1.

| fio at a centre: cold, random, 4 KiB, direct, 32 deep; reads a second, one run of 2 s | without | with |
|---|--:|--:|
| libaio | 47 | 1,564 |
| io_uring | 49 | 1,647 |

**Only a read-only mount asks for it,** which includes an immutable tree's. The flag is one for the whole mount, and for writes too.
By the kernel's code as remembered, it sends the parts of one long direct write at once, so a failure can leave a hole, and the parts of a queued append can change places. A queued write also ends outside the inode's lock, on which the mount's account of the kernel's size relies.
The 14 tests of AIO, `io_uring` and reads into mappings passed with the flag on everywhere. But none of them forces such an order, so that shows little. Turning it on for all needs those tests first.

A queued read gets no interrupt, and its caller cannot die until it is answered. So the mount looks at the caller's signals itself. With both stores stopped, SIGINT and SIGKILL each ended `dd` within 30 ms.
