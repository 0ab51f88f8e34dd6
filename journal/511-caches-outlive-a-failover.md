# 511. Caches outlive a failover

*2027-01-10.*

**Problem.** Callbacks end with their primary, so every client threw its cache away. Under 10,000 busy clients, saves then stalled for 4 to 10 s ([311](311-a-crowd-on-separate-machines.md), [X3556](bugs/X3556-a-failover-under-a-great-crowd.md)).

## Chosen

1. Each record lists the subjects that it touched. The list travels to the followers, and is never stored.
2. Each server notes them in a table of fixed size, its *trail*. That may take a subject for newer than it is, and never for older.
3. Each renewal names a record up to which the client has heard every recall.
4. When its primary goes, a client suspends its answers. At an answer's next use it asks the next primary for the callbacks, as of that record.

No answer is used without a callback and a lease, as before, so no change waits for a suspended cache.

| the new primary refuses to check if | since |
|---|---|
| it has restarted, or fetched records from a disk, or had its journal cut, after that record | its trail has a gap |
| there has been a forced promotion | the client may have cached what is lost. That epoch's first record has no list |
| the record's primary had another boot | a grid on old disks uses the numbers again |
| the record is of its own epoch | a client that has lost the right to an answer could have its callbacks for ever. So a stream that is lost within an epoch still costs the cache |
| it, or the last primary, speaks protocol 7 | there are no lists. So nothing here needs the gate |

One such refusal empties the client's cache. Claims and watches are lost in any case. New atimes recall nothing, but go in the list too.

**Only reasoned.** Followers could derive the subjects from a record's keys, but a file's subject is its directory's, which needs the old inode. A map of the last ten seconds would have to be built just when the new primary is needed.

## The first form did not meet the goal

It asked again for all of a listing's 134 callbacks. Only six or so cover the listing itself, and the rest are for single entries, which are now asked for when an answer is missed.
From the first, a crowd's cached reads waited for the new primary, for 2.5 s at most. They would otherwise all go to the followers during the election. That was not timed apart.

## Measured

Ten processes of `twinfs-test bench crowd --caching 1000 --centres 30 --users 4000 --clients 1000 --saving 100 --record FILE` and a lab, on one machine of 32 cores. The primary was killed, and started again 6 or 7 s later.
The crowd now checks the length of each listing, and reads every saved file back.

| build | cores: servers; crowd | longest save after each kill, s | longest read | failed saves |
|---|---|---|---|--:|
| before; three runs | 4 each; 16 | 6.1, 9.2; 6.4, 8.4; 8.8, 7.4 | 21.1 | 5 |
| the first form; two runs | likewise | 8.4, 6.3; 3.9, 5.7 | 13.2 | 45 |
| as it is, 5,000 clients | 8 and 4 for a site's two; 20 | 2.0, 2.2 | 2.2 | 0 |
| as it is | likewise | 2.5, 2.7 | 2.7 | 0 |
| before; three runs, in turn with the next three | likewise | 4.6; 4.9; 4.3 | 16.0 | 0 |
| as it is; two runs | likewise | 3.0; 3.0 | 3.2 | 0 |
| as it is; ten kills running | likewise | **2.9, 2.9, 3.3, 3.4, 2.8, 3.2, 2.7, 2.9, 3.2, 3.4** | 3.6 | 0 |

**The goal of under 3 s ten times running is missed:** five of the ten were. No call failed, no kill caused a second election, and 159,051 files were read back.
From the third row on the crowd had longer to settle, and its garbage was collected less often. So the table does not show what the second form gains by itself.
While the crowd was still arriving, one run of each build changed its primary with no kill, and in another, as it is, a save took 15 s. Neither is explained.
A third run of the first form outlasted its limit of 150 s, and left no output. Whether the script or a client hung is not known.
Another, as it is, had 91 s of its processors' time stolen, and its caches had not filled before the first kill. Saves then took 7.2 and 9.2 s, and none failed.

**Where the time goes,** with 10,000: about 1.8 s until the election, which is the lease; 0.1 to 0.6 s until it serves; and 0.5 to 1.1 s for the crowd to be answered.
With 2,000 clients and a primary on one core, 31 listings were fetched again. The crowd's own process was then the limit. A quarter of its time went on dialling the dead server, five times a second for each client.

**Entry 311's 1.1 s** between election and serving did not appear. It was about 0.1 s with up to 5,000 clients, and 0.1 to 0.65 with 10,000. So it grows with the crowd, and is about what the goal is missed by. Its cause was not found.

## Left

- X3556's test, whose servers have a tenth of a processor, was not run again.
- Nothing here ran on separate machines.
- A crowd should dial a dead server less often.
