# 36. The WebDAV library only writes the XML

*2027-01-04.*

## The problem
The plan was to give `x/net/webdav` a file system on our client. Reading its handler showed that this would break promises:

- `PUT` closes the file, and so would save it, even when the body broke off.
- `MOVE` and `COPY` delete the destination first, so a failure loses it.
- A failed open is 404 and a failed save 405, whatever the cause. "Out of reach" would read as "deleted".
- `PROPFIND` leaves out an entry that fails, so `rclone sync` would delete its copy.
- `If-Match` is ignored on changes, and locks live in one gateway's memory.

## The choice
Each method that reads contents or changes anything is a short function on the client. The library parses and writes
the properties, over a listing that was gathered first. So errors and the stale flag are known before the status is
sent. The price is a limit of 250,000 entries. We offer no locks, rather than ones that mounts would not see.

Checking `If-Match` in the gateway leaves a gap before the save. So a change can carry the name, inode and generation
that it expects, and the primary checks them in the same transaction.

## What failed
The first version lost updates: six writers added 24 to a counter, and it ended at 5. The router copies each request
field by field, and dropped the new condition. Only the test with racing writers showed it.
