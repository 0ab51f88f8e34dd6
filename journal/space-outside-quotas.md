# Space outside quotas

Quotas count what is committed and current. Two kinds of space are kept for a live session and counted nowhere: its
uncommitted uploads, and the old generations of files that it *holds* open. A hold keeps every generation from its own on, so
an open file and a loop of overwrites are enough to fill the stores. All below is reasoned, not measured.

- *Limit uploads at the stores.* A store never learns which uploads were committed.
- *Have the sweep spare only so much for each quota.* This bounds uploads, but a program that rewrites an open file many times
  would then lose its work at `close`, and the old generations are as easy a way in.
- *Hold one generation and not all later ones.* Blobs would need to know when they were born, and a client may have 262,144 holds.
- *Charge both to the file's quotas.* This is the right answer. But dead copies have no size or owner in the catalog, the sum
  is spread over every store's queue, and any reader could then use up a writer's quota. Not built.

One way in was closed: a hold now needs the file's ticket, so nobody can keep a file that they could not look up.

**Later.** Both are now retained only on behalf of a user who has the file open, and up to a limit for that user (`internal/meta/sessions/retained.go`).
