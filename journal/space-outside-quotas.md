# Space outside quotas

Quotas count what is committed and current. Two kinds of space are kept for a live session and were counted nowhere: its
uncommitted uploads, and the old generations of files that it *holds* open. A hold keeps every generation from its own on, so
an open file and a loop of overwrites are enough to fill the stores. All below is reasoned, not measured.

- *Limit uploads at the stores.* A store never learns which uploads were committed.
- *Have the sweep spare only so much for each quota.* This bounds uploads, but a program that rewrites an open file many times
  would then lose its work at `close`, and the old generations are as easy a way in.
- *Hold one generation and not all later ones.* Blobs would need to know when they were born, and a client may have 262,144 holds.
- *Charge both to the file's quotas.* But dead copies have no size or owner in the catalog, the sum
  is spread over every store's queue, and any reader could then use up a writer's quota.
- **Count both against the user who has the file open.** Deletion already asks about each copy that it has to leave, so the primary adds those up,
  and retains up to the user's quota again. Beyond that the newest go: a reader keeps the generation that it opened, and a writer's `close` fails.
  Waiting would not help either, since only that user's own `close` frees the space.

A hold also needs the file's ticket, so nobody can keep a file that they could not look up.

## The spool

A mount sealed a file's log early once the spool held 4 GiB, but only at a write to that file. Files that lay open and idle could fill the disk, and
other users' writes then failed. Making the user wait for a `close` would deadlock a job that opens all its files first. Sending each further write
straight to the stores would leave the idle bytes where they are, and make a blob of every write. So a user who is over the limit waits while their
oldest logs are sealed and uploaded. As with any long file, those bytes are then lost with the session, and `close` says so.
