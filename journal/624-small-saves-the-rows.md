# 624. Small saves: each row, and what stands in the way

**Every row is still missed.** A primary alone is a twentieth faster. A job that loses a site is a fifth faster, and with both sites up the lab is no faster.

## The whole job on one machine

    twinfs-test job --mounts 8 --phase 'own --census --size 64KiB --workers 128 --dirs 8 --limit 4s' \
        --phase 'shared --census --size 64KiB --workers 128 --shared --dirs 64 --limit 3s'
    twinfs-test job --mounts 8 --kill --phase 'dies --census --size 64KiB --workers 128 --dirs 8 --files 9000'

That ran on 32 quiet cores with the data in memory, as an ordinary user at a centre. The builds ran in turn, three times. *Before* is 8c14c4fe, and *after* has [620](620-runs-ahead-that-stand.md) to [622](622-a-jobs-first-wave.md), and all else that had changed by then.
[524](524-small-saves-the-table.md) used the sites' mounts as root, so its 10,500 is no base for these. All mounts ended together.

| | saves a second: before | after | p99, ms: before | after |
|---|---|---|---|---|
| own directories | 11,108; 14,743; 15,802 | 14,810; 15,275; 15,534 | 315, 138, 131 | 141, 154, 135 |
| shared | 8,598; 10,262; 10,430 | 10,322; 9,940; 10,449 | 487, 142, 139 | 160, **358, 271** |
| the primary's site is killed a third of the way through | 8,646; 8,857; 9,078 | **10,668; 10,707; 10,846** | 1,795, 1,759, 1,795 | 1,725, 1,759, 1,759 |

The last row includes the failover's pause. **In all six of its runs no save failed, and all 72,000 files were read back right while the site was down.** That is this machine's full rate, and under half of 41 machines'.

The tail in shared directories was worse in two runs, which was not traced. Against the two calm runs before, the stores worked two fifths more there, and the primary an eighth less. So the first suspect is the share of inline saves.

## The rows

| | figure | goal | what stands in the way |
|---|--:|--:|---|
| separate machines | not run again; 31,000 to 35,000 | 80,000 | Its 3,072 writers each waited 99 ms, and only 20 for the sequencer. The commit took 42 and the stores 18. So with no wait for the sequencer at all they would make 39,000, and the run needs more writers. That primary's 139 µs fill 8 cores at 57,000 |
| a primary alone | 72,000 to 76,000 | 80,000 | The sequencer is full, and 6.6 to 6.9 of 8 cores are at work |
| with nine reads in ten | not run again; 246,000 to 318,000 | 500,000 | Not known |
| the sequencer, µs | 13; 19 to 25 on a crowded machine | 5 | A flat profile, and waits for a processor |
| the primary; the followers, µs | 91; 54 alone. 190; 120 in the job | 80; 80 | On 41 machines: runs ahead 25%, compaction 15%, receiving 11%, repair 7%, applying 6%. At the job's lower rate, fewer saves share each record and each waking |
| the stores, µs | 170 in the job | 150 | [A message each way for each put](523-stores-under-many-small-puts.md) |
| a mount, µs | 840 in the job, with its idle reader | 350 | See below |
| the lab flat out: own; shared | 15,300; 10,300 | 28,000; 20,000 | The grid alone takes 1,330 µs for a save in its own directory, so 32 cores would be full at 24,000 with no program and no link |
| the number | not run again; missed at 6,000 | 16,000 | That is the lab's rate flat out, where p50 is 63 ms |

**A mount.** One alone on four cores took 430 µs for a save, in eleven requests, most of them steps of the path. Writing the replies was 23% of that, and reading the caller's call and path from `/proc` 14%.
So the way on is fewer requests, as [lending directories to the kernel](640-chained-terms.md) gives. Small saves were not timed with that.

A save makes 52 kB of garbage there: 13 are its contents, and 12 the FUSE library's requests. The buffers for `/proc` are 5, so reusing those would gain about 1%. It was left.

**Decoding and gRPC** are 11% of the primary on 41 machines, with no part over 3%, and were left too. Pebble's stalls and the last level's filters [were dealt with](467-rosters.md) earlier.
