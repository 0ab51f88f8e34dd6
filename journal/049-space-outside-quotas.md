# 49. Space outside quotas

*2027-01-04.*

Quotas count what is committed and current. Two kinds of space are kept for a live session and were counted nowhere: its
uncommitted uploads, and the old generations of files that it *holds* open. A hold kept every generation from its own on, so
an open file and a loop of overwrites were enough to fill the stores. All below is reasoned, not measured.

- *Limit uploads at the stores.* A store never learns which uploads were committed.
- *Have the sweep spare only so much for each quota.* This bounds uploads, but a program that rewrites an open file many times
  would then lose its work at `close`, and the old generations are as easy a way in.
- *Hold one generation and not all later ones.* Blobs would need to know when they were born, and a client may have 262,144 holds. Put aside at first; see below.
- *Charge both to the file's quotas.* But dead copies have no size or owner in the catalog, the sum
  is spread over every store's queue, and any reader could then use up a writer's quota.
- **Count both against the user who has the file open.** Deletion already asks about each copy that it has to leave, so the primary adds those up,
  and retains up to the user's quota again. Beyond that the newest go: a reader keeps the generation that it opened, and a writer's `close` fails.
  Waiting would not help either, since only that user's own `close` frees the space.

A hold also needs the file's handle signature, so nobody can keep a file that they could not look up.

## A reader pays only for what it has seen

With that alone, a reader was charged for every later generation, and for other writers' abandoned uploads. A writer could use up the allowance, and the
reader then lost the next part of its own generation to be overwritten. An allowance for each file's owner would not help where many may write one file.
So blobs do know the layout in which they were born, and a hold names the newest layout that the client has seen as well as the oldest. That is one number more for each
hold, and none in the record of a file that is written once. A view that moves forward is covered, until its next keep-alive, by the grace period, as a new open is.

## Uploads that are still growing

These are on a store's disk, and in no inventory, for as long as the writer likes. Only their number was limited: 512 of up to 1 GiB, for each person on each store.
A store knows no quotas, and a shared mount's grant names no user whose quota it could carry. So each store counts the bytes against the person: a sixteenth of its
capacity, 8 GiB at most, and a quarter for an account. Beyond that the upload is refused, and the client sends it when it is whole, as it did when it found no turn.
Uploads that claim to be whole are not counted so, since refusing one in mid-stream would only have it sent again. A person has 32 of those.

## The spool

A mount sealed a file's log early once the spool held 4 GiB, but only at a write to that file. Files that lay open and idle could fill the disk, and
other users' writes then failed. Making the user wait for a `close` would deadlock a job that opens all its files first. Sending each further write
straight to the stores would leave the idle bytes where they are, and make a blob of every write. So a user who is over the limit waits while their
oldest logs are sealed and uploaded. As with any long file, those bytes are then lost with the session, and `close` says so.
