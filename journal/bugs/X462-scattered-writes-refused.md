# X462. The Go client refused scattered writes to files of few pieces

- **Showed.** In a file of 4,000 extents, the 3,001st small write after a `Sync` got `EFBIG`, and so did the 179th of 512 KiB. Release 0.1.0 took them.
- **Cause.** It came with X146's fix. After a save, or if it cannot read, a handle has only the first 64 extents, and it took the rest to be very many.
- **Fix.** Before it refuses, it asks for the whole layout and counts.
- **Test.** `TestX462...` in `internal/client/files`.
- **Cost.** One more request in such a save. A server of release 0.1.0 gives only the first page, so the write is still refused there until `Sync`.

**Found by** a tester of X146's fix.
