# 144. The waiter pays

**Problem.** A recall of a directory ran out after a minute, or after 5 s for a change of accounts or quotas, and the holder's answered
changes were then lost ([X162](bugs/X162-a-very-long-backlog-is-lost.md)). A modified client could use that minute to keep others out (X164). The primary cannot tell the two apart.

| option | verdict |
|---|---|
| any time limit | loses honest work, or lets the false holder stay |
| no limit, and no more | a hung `ls`, and a user who can put off their own revocation for ever |
| holds only in the user's own directories | a save into a group's directory takes two commits, and that is the main job |
| no limit for the holder; the waiter fails; eviction | chosen |

**The rules.**

- A recall lasts while its holder renews its lease, or its changes keep arriving. A minute after it was first sent, waiters get `EBUSY`, and later ones get it at once.
  The minute is the recall's and not each waiter's, because a waiting change holds back its mount's low-water mark, and so in the end that mount's other users.
- Nobody leases another's sticky directory. In any other, a writer could rename every entry away.
- A change of accounts or limits waits only until holders have stopped answering. What they had answered is judged by the lease's *terms* (`namespace/terms.go`).
  That is safe because the terms apply only inside the lease, where nobody else can look until it has ended.
- Making or dissolving a project does wait, since an answered rename of a directory cannot be let across projects.
- `twinfs evict` treats a holder as silent.

**What removing the limit uncovered.**

- The limit had hidden a lost answer. A client whose `EndHold` failed in a read-only spell forgot the hold, and its other work looked like a backlog. That would now last for ever.
  So recalls are repeated, and a client answers one for a lease that it does not have (`LeaseRequest.finished`).
- A recall knew its holder by the stream. After a failover or a new stream, a live holder got 1.5 s. Clients now name their unfinished leases first on a new stream,
  and are believed if the journal gives the lease to their account.
- That word first failed on a path of 80 kbit/s. It shared a TLS record of 16 KiB with the changes behind it, and could not be read for 1.6 s. It now gets 10 ms of head start.
- The same word let an evicted client take its directory back on another stream, even with a revoked credential. An eviction now ends its account's other recalls of that directory,
  and for ten minutes the account is not believed. A revoked credential never is.
- A holder cannot let go while it is asking for a directory, and that request could queue behind the project change that waited for it. Such a request is now refused.

**What is left of "one user cannot stop another".** Until an administrator acts, a modified client can keep others out of any directory where it may write (but for
another's sticky one), and out of the paths through it if it writes behind. That includes the owner's `chmod`. It can keep projects from being made or dissolved; once one has been
tried, nobody gets a delegation, and mounts that write behind are as slow as strict ones. By giving a directory back just in time and taking it again, it can make others wait for most of the time.
A client that lies can pass a limit by 2,048 empty files for each delegation that it had open when any quota changed.

A client of 0.2.0 sends neither word, and does not mark its deferred creations. At first it was waited for all the same; now it leases nothing ([X1720](bugs/X1720-an-older-mount-kept-a-directory-for-ever.md)).

**Cost.** One key is written with each lease, and one is read for each answered change.
