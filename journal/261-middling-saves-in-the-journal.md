# 261. Middling saves in the journal were built, and not kept

*2027-01-08.*

**Problem.** Beside the primary, a save over 64 KiB takes two round trips: [entry 232](232-middling-saves.md).

**Built,** as [a patch](patches/261-middling-saves-in-the-journal.patch). While the journal and the link have room to spare, the primary invites up to 256 KiB inline, as two blobs, so no format changes. Those bytes are counted apart, and give way first.
A mount takes that up after eight such saves in a row.

| one writer's median trips, one run each on four busy cores | by the stores | inline |
|---|---|---|
| primary's site: 100 kB; 256 KiB | 3.1; 3.4 | 1.8; 2.0 |
| centre | 4.2; 4.1 | 2.6; 2.8 |

The left column is of a first version, whose saves all fell back to the stores. Before that, 256 KiB took 3.2 and 3.3.

**Why it was not kept.** Two tests of the cache save 12 and 40 files of 200 kB in a row, and count on their being on the stores. By reading, they could fail whenever the machine is quiet enough for the invitation.
They also show a cost: inline bytes are not cached, so `twinfs warm` would pass over a file that had just been saved.

**What failed.**
- The router refuses to send a deferred creation with over 96 KiB until the path has carried as much. The second round must stay inline, or it never does.
- Up to 1 MiB was meant. But a buffer over 256 KiB sets out before its close, so such saves never began a run.
