# 631. What holds the bytes back

*2027-01-10.* This follows [537](537-where-the-bytes-stand.md), on the same rig. **No lone stream or file got quicker, and a byte no cheaper.** This is what each part is worth, and what stands in the way.

## One change at a time

One build with [switches](patches/631-switches-for-timing.patch), tuned, on a quiet machine of 32 cores. Cells are the median of three runs in turn. Every byte was compared.
Runs of one row differ by about 70 MB/s and 0.5 s/GB. The first stream of the first two rows met untouched memory, and made 234 and 568 MB/s.

| | a stream written, MB/s | 27 MB saved, ms | s/GB: saved | read |
|---|--:|--:|--:|--:|
| as it is | 801 | 93 | 8.3 | 3.3 |
| [lanes over gRPC](531-lanes-leave-grpc.md) | 767 | 94 | **9.3** | **3.6** |
| [SHA-256 for BLAKE3](532-a-tree-hash.md) | 819 | 93 | **9.0** | 3.5 |
| [each write waits for the spool](533-spooling-behind-the-writer.md) | **648** | 96 | 8.3 | 3.5 |
| 16 MiB sent before the store has spoken, for 2 | 843 | 90 | 8.3 | 3.4 |
| three lanes, for eight | 862 | 92 | 7.9 | 3.2 |
| CUBIC for BBR | 834 | 92 | 7.6 | 3.0 |
| sockets read by 256 KiB, with 1 MiB unsent | 797 | 92 | 8.1 | 3.2 |
| no repeats of reads | 821 | 94 | 8.5 | 3.3 |
| `GOMAXPROCS=16` | 832 | 92 | 8.9 | 3.7 |

So the lanes' own frames spare 1.0 s/GB, BLAKE3 0.7, and spooling behind none; but only the last makes a stream quicker. None of the other rows was worth its cost elsewhere.

## The rows

Three more runs on such a machine: the median and the range. Streams are of 1 GiB, or half that at 1,500 bytes; 537's may have been shorter, so do not read a gain into these. The 27 MB files were read 3 s after the last was saved.

| row | now | goal | what stands in the way |
|---|--:|--:|---|
| 9000, stock, MB/s: written; read | 741 (731–755); 1,253 (1,234–1,256) | 500; 1,100 | met |
| 1500, stock: written | 392 (376–427) | 200 | met |
| ... 9000, 27 MB read, ms | 50 (49–51) | 50 | Just met, in a quiet directory: 10 to open, 22 for the first MiB, and 16 for the rest |
| ... saved | **99** (98–100) | 90 | 16 go to an exclusive `open`, 18 to the writes, and 63 to the `close`. Of those, 29 are the three trips that any large `close` takes |
| tuned, read, MB/s | **1,244** (1,211–1,254) | 2,000 | One program's reads come one at a time. From the mount's own cache they make only 2,026, and four programs together fetch 2,750 (2,610–3,011) |
| ... written | **816** (235–841) | 1,200 | One stream's serial steps: four programs make 1,466 (853–1,504). Huge pages under the spool and the stores spare 1.1 s/GB, and still give 823. Which step is the last limit is not known |
| ... 27 MB, s/GB: saved; read | **8.2; 3.2** | 4.5; 2.0 | The bare model takes 5.5 and 2.2 here. In a profile of saves, AES, TCP and the hashes were over two fifths, and waking threads a seventh; the rest is many small items |

The two low ends for writes are the machine's first use of that much memory.

**Writing past the page cache was not built.** At full size `pwrite` was nearly a fifth of a store's time, or about 1 s/GB. Here, 16 plain writers of 4 MiB files on ext4 took 0.36 s/GB through the cache, and 0.23 directly with the copy that that needs.
Reading those files then took 0.30, for 0.07. So it would only move the cost to the reader. Why `pwrite` cost more there is not known; a new virtual machine's first touch of its memory is the suspect.

## Slowdowns

[506](506-joining-the-lines-of-work.md) listed three.

- **A read of 27 MB, 57 ms to 65.** It is not the bytes. For a second or so after another mount has written in the directory, an `open` takes three trips, or 30 ms; later it takes one. The benchmark reads at once, so its median depends on when that ends.
  The same build read in 47 and in 65 ms, with the same time after the `open`.
- **Writes at 1,500 bytes, 312 MB/s to 272.** It did not show again. Nine streams made 344 (260–512), and with all three of that step's changes switched off 348 (251–422), on a machine whose host was busy. With only gRPC back they made 401 (267–571), so a small loss there is not ruled out.
- **Small saves beside large writes.** Lanes are earned by any path of over 2 MiB a second, so a narrow one gets dozens of BBR flows, which overrun its queue. In [630's storm](630-sharing-the-first-hop.md#what-it-costs) by one site, 0.4.0 sent 8% of its segments again, with one time-out, and this build 26%, with 48.
  That mount's small saves took 57 ms and 81. In the shared storm, two lanes for eight gave 6 time-outs for 23, and 79 ms for 144; the storm itself was no slower.
  **It is not cured.** At 1,500 bytes with loss, three lanes read 397 MB/s and eight 649, even with BBR. So their number should follow the rate that each adds.

## The journal's one connection

One mount at the primary's site, with 256 writers for 3 s, on the quiet machine. Cells are files a second: the median of three runs.

| packet, TCP | 4 KiB | 60 KiB |
|---|--:|--:|
| 65000, tuned | 7,100 | 4,500 |
| 1500, stock, with BBR allowed | 6,900 | 3,200 |
| 9000, stock, CUBIC locked | 7,400 | 3,400 |
| 1500, stock, CUBIC locked | 5,200 | **330** |

The 4 KiB files are held by their one mount, at under 30 MB/s, so a whole grid's would meet the limit sooner. Files that the journal has no room for go by the stores, whose small puts also share one connection.
So loss does hold it back: by a third at most where BBR is allowed, as the packages do, and badly with CUBIC and small packets. Lanes for the journal were not built, and [the manual](../docs/deployment.md#the-network) says to allow BBR.

## Still not built

[Queued direct reads](536-queued-direct-reads.md) run at once only on a read-only mount. The kernel's flag is one for reads and writes, and no test yet forces the orders of writes that it would allow.
