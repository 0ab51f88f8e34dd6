# 476. One route for a far save that is not inline

*2027-01-10.* A save's bytes had five routes: inline, uploaded first, beside the request, ahead of it, and beside it in bundles when crowded.
The last three were one idea, [receipts that go to the primary](095-receipts-go-to-the-primary.md). It served only mounts, one buffer and 8 MiB.

**Now** a save is inline, or *named*: it names the blob that is still on its way, and the primary waits for that one's receipts. Uploading first stays for a retry, for one site alone, and for a client beside the primary.

- **Any client.** Go clients were left out, since a later change can pass a waiting save whose caller has given up. But such a caller has since come to be kept until the save can no longer begin (`OutlastAbandoned`).
  `TestASaveThatIsAbandonedAsItWaitsUndoesNoLaterOne` leaves at six moments of the wait, and saves from either site.
- **Any size,** in protocol 8. The primary still waits only 100 ms, so past 8 MiB the request leaves once the last part has been taken. On a slow path the receipts are late, and that costs one refused commit.
- **Any number of blobs,** likewise. All but the last are on the stores already, or nearly, so the client waits for those. The primary still waits for one blob, and so no longer.

The request has the checksum of all that was written, which also closed [X4450](bugs/X4450-bytes-that-rot-in-the-spool-are-saved.md).

| round trips at the far site, three runs in turn on a busy machine | before | after |
|---|--:|--:|
| gateway, 200 KiB | 3.2 to 3.5 | **2.1 to 2.5** |
| gateway, 1 MiB | 4.1 to 4.5 | **3.3 to 4.0** |
| mount, 200 KiB | 2.0 to 2.2 | 2.0 to 2.2 |
| mount, 1 MiB | 2.8 to 3.5 | 3.1 to 3.2 |

By counting, a large save gains one trip. That was lost in the noise.

## A crowd's small saves are still named

The plan was to delete that rule too, and [a patch](patches/476-no-crowds.patch) does. It cost too much. Four mounts at the far site saved 60,000 files of up to 64 KiB, on a quiet machine of 32 cores, three times in turn.

| | 581bf2df | with all these changes, and the patch |
|---|--:|--:|
| flat out, files a second | 11,311; 11,831; 11,793 | 11,412; 10,658; 11,023 |
| MB that the disks wrote | 3,492; 3,021; 3,159 | 5,982; 6,359; 6,147 |
| the same at 6,000 a second | 7,385; 6,437; 6,438 | 6,381; 6,318; 6,293 |

So the rule stays, as one more reason to take the named route, and now holds for Go clients too.
