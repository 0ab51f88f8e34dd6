# 293. The promise check of 0.3.0

*2027-01-09.*

[The audit](../test/audit/README.md) ran to its end on 2346cb3f. **It was not a clean pass: three saves got `EIO` where only a pause is promised.** It found no lost save and no wrong answer. Its author wrote none of the product.

| seed | episodes | calls | faults | read back from a site alone | flags |
|---|--:|--:|--:|--:|---|
| 19100 | 14 | 414,537 | 28 | 44,324 | none |
| 19101 | 14 | 348,043 | 37 | 38,428 | 2 |
| 19102 | 14 | 452,017 | 73 | 50,680 | 2 |
| 19103 | 14 | 364,301 | 45 | 41,912 | 2 |
| 19104, begun on 0.2.0 | 10, and the upgrade's 3 | 404,899 | 59 | 41,792 | 1 |
| 19105 | 77 stories, of which 75 passed | | | | 3, 4 |

Each of the 66 episodes ran once, and all 243 doctored records were caught. Disks were in memory.
Five grids under load and six of stories filled 32 processors for 20 minutes, at a load average of over 500. That is too many; the plan had guessed five processors for each.

## The flags

1. **PR12, three calls: a fault of the system's, and open.** In `a_site_comes_and_goes`, each save had waited 12 to 17 s for its file to be copied to a site that had just returned. The site died again, and the saves got `EIO` within half a second of the proposal to drop it.
   For two of them, `copyFirst` gave up when no store there could take a copy, and did not wait for the drop. The third was a `close` that was told that its file awaits repair. We did not learn why the copies took so long, or try 0.2.0.
2. **PR119, seven snapshots: the checker was wrong.** It judged the project `restored` by the history of `pictured`. Snapshots of the former are usually deleted before anyone reads them.
   Each is now judged by its own project's history, and the same records pass. A second reader found that change as strict.
3. **`node remove` had not ended after 120 s,** following killed uploads. That fits [X1222](bugs/X1222-remove-waits-for-a-killed-upload.md), though the command's output was not kept. The story was not repeated.
4. **X2321's story could not be set up,** as its write was too slow to end before the background save. It was run once more, on freer processors, and passed.

## Earlier that day

| seed | program | what ran | outcome |
|---|---|---|---|
| 19000 | 4ae41132, and two later builds | the stories | X2320 and [X2321](bugs/X2321-a-close-rested-on-old-receipts.md), both now fixed |
| 19001 | 4ae41132, begun on 0.2.0 | the upgrade and 3 episodes | the audit wrongly asked for snapshots before `finish-upgrade`; nothing else |
| 19002 | 4ae41132 | joins at random times, and a cut | missed X2300 |
| 19004 | before and after X2300's fix | joins just after the cut | 21 torn reads before, and none after |

Of what [283](283-auditing-snapshots-relays-and-short-cuts.md) left:

- PR23 was [X2300](290-a-joined-file-is-not-its-upload.md).
- PR8 was the checker's fault. A flagged `ENOENT` is now judged as an old answer.
- PR129's broken connection was probably [X2320](bugs/X2320-a-refused-put-broke-its-connection.md), as it was a conditional `PUT`. But the story showed that bug at 20 MiB and not at 2 MiB, the load's largest size.
- An unfinished `chmod` makes `a_mode_that_is_ignored` no lie. Adding one to a record reproduced the miss.
- The looser check of a restore agrees with snapshots.md. It now also checks newer files' bytes.

The manual promises less than 0.2.0's in two more places: W22 and W23 of [the list](../test/audit/PROMISES.md). The runbook and part of security.md were not compared with 0.2.0's again.

## Not checked

Whatever the list marks so, and snapshots' stopgaps, their reading by read-only tokens, power cuts and the length of pauses. Nor whether a file that ends exactly at a blob's limit has X2321's fault.
