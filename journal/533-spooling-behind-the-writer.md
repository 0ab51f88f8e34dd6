# 533. Spooling behind the writer

*2027-01-10.* Past 32 MiB, each `write` waited for the spool, and the upload then read the bytes back: 0.67 and 0.30 processor-seconds a GB, the first on the writer's own path.

Now a long buffer keeps its end in memory, up to 36 MiB, and is sent from there. A goroutine spools behind the writer. A part leaves memory once it is both spooled and sent, or sooner if the room is needed.
The spool is still needed, for sending again when a store fails. The last bytes of a closed file are never spooled.

The plan was that an error in the spool would fail the `close`. **It need not.** Bytes leave memory only once they are spooled, so a failure loses nothing. The `write` that next needs the room tries again, and fails as it always did.
So a full spool still makes its writer wait for the stores, and `O_SYNC` needs no rule of its own.

Buffers that have a spool share half of the memory. Beyond that they write straight to the spool, as before.
