# 457. Range leases are searched as they are stored

*2027-01-10.*

**Problem.** 48 mounts wrote one file in uneven records, at 5 MB/s. The sequencer was 95% busy, and another writer lost three quarters of her rate.
Each write asks for a range. Each request decoded every range of every other lease, up to 65,536, and then rewrote its own lease and the file's list whole.

## Options

Only the last was built. The others were reasoned.

- **A key for each range, in one order for the file.** A request would be one search, whatever others hold. But a mount that writes even records asks for up to 2,048 ranges at once, which today is one value.
  That would be 2,048 puts, and as many deletes later, on all four servers. To lapse a lease would cost what its holder had, too.
- **Pages of all leases' ranges together.** Ranks interleave, so such a request would rewrite every page.
- **Decoded leases in the primary's memory.** It needs no format, but the rules are pure, and also run in clients.
- **Chosen: pages for each lease.** Up to 64 ranges lie in a page, at a fixed width, and the lease's key has the span of each page. Another's request searches those bytes and decodes nothing. One more range at the end rewrites one page and the index.

So a request no longer grows with the *ranges* that others hold. **It still grows with their number,** at one or two keys for each other writer of that file, and the list of leases is still one value.

## Measured

One more range, by `BenchmarkOneMoreRange` on four cores of a busy machine, three runs. Its keys are in memory.

| ranks, and ranges of each | plain, µs | paged |
|---|--:|--:|
| 48, 1,300 | 3,500 to 3,751 | 74 to 79 |
| 48, 100 | 290 to 371 | 29 to 34 |
| 1,000, 60 | 3,730 to 3,868 | 521 to 588 |

`twinfs-test bench shared-file --limit 14s` with 49 mounts at a centre, the whole lab on 16 cores of a quiet machine, with disks in memory. Three runs of each build, in turn. Every byte was read back.
The later build also has the changes of entries 456 and 458.

| | before | after |
|---|---|---|
| the sequencer's busy share, in the ranks' third 4 s; the bystander alone takes 18% | 100, 102, 100% | **40, 45, 45%** |
| ranks' MB/s, of 5.1 offered | 4.4, 4.5, 4.7 | 5.05, 5.04, 5.05 |
| a record's write, p99, ms | 71, 67, 59 | 25, 27, 27 |
| the bystander's saves a second, alone | 1,881, 2,453, 2,509 | 2,554, 2,359, 2,415 |
| ... beside the ranks | 1,978, 2,023, 2,139 | 2,084, 1,960, 1,906 |
| her loss; the goal is under 10% | -5, 18, 15% | **18, 17, 21%** |

**The goal is missed, and she gains nothing.** As a user of her own she never lost three quarters: the fair queue already put her ahead of a full sequencer.
What she still loses is not the sequencer's time. It is probably the 16 cores, which she shares with 48 mounts that now do more, but that was not measured. Separate machines would say.
A request still costs the sequencer about 200 µs, by these shares. Each reads its own lease whole twice, and replies with all its ranges.

**A wrong start.** The benchmark's first form wrote half of its records in two calls. The ranks then made 1.6 MB/s with either build, and she lost 11 to 13%. Two writes in a row make a mount ask for the bytes after them, which are the next rank's, so the likely cause is recalls.
Programs that write a header and then a body would meet that.

## Its kin

| where | what grew with others' holdings | now |
|---|---|---|
| a recall | decoded each lease in the way, to learn its kind | only a mapping lease's ranges are read |
| each save | decoded every lapsed lease | only one that loses something |
| granting ranges ahead | a search of each decoded lease for each range | one walk through each, in order |
| any change of a lease | rewrote the file's list | only if the list has changed |
| **`flock` and `fcntl` locks** | a file's locks, up to 4,096, are one value, which each request decodes and rewrites | **unchanged, and not timed** |

## Sharing by time

The sequencer was already shared by time, and not by requests: `fairqueue` charges each job what it took, by account and then by user.
It cannot help a writer who is the same user as the ranks, as the first measurement's probably was.
One gap was seen and left: a job that is run again after a recall is charged only for its first run.
