# 534. Copies within the grid

*2027-01-10.* `cp` on a centre's mount fetched every byte, spooled it, and sent it back.

| design | |
|---|---|
| The new file shares the old one's blobs | No byte would move. But a blob belongs to one inode, in its name, its passes, its quota and its deletion. That is a change of the catalog and of what is stored |
| Each site composes the blob from its own copies, as compaction does | Nothing would cross the link. But it needs placing, retries, limits and receipts for a client, all over again |
| **An upload whose parts are references** | Built. The first store reads the bytes, if the client's grant and passes allow. From there it is any upload, and the file takes it as a buffer that has been evicted |

So the bytes still cross the link once. It is only a quicker way: a hole, unsaved bytes, a run of under 4 MiB, mapped pages, `O_SYNC`, a snapshot's file, or any failure leaves that call to the kernel's own copying.
`twinfs cp` takes it when it has a credential of its own. On a mount's paths it still reads and writes.

| 512 MiB at a centre; a lab on four cores of a busy machine; every byte compared | before | after |
|---|--:|--:|
| `cp`, seconds, two runs | 2.6; 2.6 | 1.2; 1.3 |
| the mount's processor-seconds; MiB that it fetched | 2.2; 512 | 0.1; 0 |

Each request waits for its copy, of up to 256 MiB, so that a failure can still be made good by the kernel. The simulation copies its streamed files through the Go client, and found the planted `copy-stands-still` in 3 seeds of 8. But its kernel has no `copy_file_range`.
