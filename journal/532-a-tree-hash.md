# 532. A tree hash for long blobs

*2027-01-10.* SHA-256 was the largest single item in a written byte's cost, even when [made once](479-fewer-passes-over-a-byte.md). It also runs on one processor, which bounds a stream.

| in parts of 256 KiB, on one busy AMD core | processor-seconds a GB | MB/s |
|---|--:|--:|
| SHA-256, with the processor's own instructions | 0.61 | 1,650 |
| **BLAKE3, `github.com/zeebo/blake3`** | 0.23 | 4,340 |
| BLAKE3, `lukechampine.com/blake3`, which starts goroutines | 0.29 | 6,090 |

Once protocol 7 is retired, a blob that is sent as a stream has the byte 1 and its BLAKE3 for its digest, as [journal 468](468-four-keys.md) allowed. Blobs of up to 256 KiB keep SHA-256.

- **The client names the kind, once for each blob.** If stores chose, an upload that was under way at the retirement could get one receipt of each, and nothing would show that they had the same bytes.
  A further copy takes the kind of those that there are. A save counts no receipt of another kind than its first.
- **Repair's copies and checks get both digests.** So an old pedigree still judges an old blob, and no command need say which kind is wanted. That costs repair a third more hashing.
  Both are made at any size: a client could stream a short blob, whose pedigree a lone SHA-256 would then not judge.
- **`IsCopyOf` cannot prove a new copy of an old long blob.** It answers no, as it does for files that were cut into blobs differently.
