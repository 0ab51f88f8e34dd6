# 479. Fewer passes over a byte

*2027-01-10.* A written byte was copied 27 times and hashed twice. [Journal 475](475-bytes-at-the-networks-speed.md) has what each change gains.

**The second store takes the first's digest.** The digest shows that a client gave both sites the same bytes (K7). On the second hop they come from a store, which could forge a receipt anyway, and the checksum of the whole catches accidents.
The digest follows the last part, once the first store has synced. The second syncs meanwhile, so the save waits no longer unless the first disk is the slower. Only a store is believed.
A tree hash would be quicker still, but changes what is stored, and was left.

**One counted buffer.** gRPC's own counted buffer is used. A part is copied once from the frames into it, and lent to the hasher and the next hop. A read lands in its caller's buffer. The messages are the same, so this needs no gate.
The copies into TLS, into the socket and into a direct write's segment remain.

**A file's first 32 MiB stay in memory,** in such buffers, while half of the client's memory is free. Before, a buffer doubled up to 4 MiB and then moved to the spool. A longer file now moves 32 MiB there in one `write`.

**A reader's checksum is joined from the stored ones.** The store verified each block and then summed it again, so damage between the two passed. Ends that are not whole blocks, and a relay's blocks, are still summed afresh.
