# 102. Who may record a digest

*2027-01-05.*

**Problem.** The gateway read the whole file for every `Want-Digest`. The grids' tools ask after every transfer and at every audit, and S3 needs an MD5
for each entry of a listing. The options were reasoned, not measured.

**Whose word?** A metadata server never sees the contents, so it cannot check a digest.

- Any reader's. Then any reader can make a good file look damaged, or a changed one look good.
- A writer's. They could change the contents anyway, but could now do so and keep the published digest, which is the one thing a digest is for.
  And a data set that all may only read would never get one.
- A store's. It is trusted and has the bytes, but only one blob's; a file that was appended to lies on several.
- A gateway's, for a user who may read the file. We took this. A gateway is already trusted to say what a digest is, and it does the work anyway.

A gateway acts under its users' short-lived certificates, whose keys it alone holds. Those now say that a gateway asked for them. The same token redeemed by its user does not.
A stolen gateway can record false digests, which outlast it; an administrator's `Entry.KeepDigest` replaces one, and so does any save.

**Where?** An extended attribute would be copied by `cp -a`, inherited by a `PUT`, and need a look-up for each entry of a listing. A key of its own has the last fault too. In the inode, a
digest costs its length and two bytes, comes with every answer, and is recalled from caches as any change is. It is stored only while the inode's generation is the one that it was made for, so the rules that make a generation need not know of it.

**Races.** A digest that was worked out from a read names the generation and `ctime` that were read, and is refused if either has moved. One from a stale read is never sent. A `PUT` saves its digests
in its own commit. Recording one changes no time.

**Measured** once, on a busy machine, with `curl` and a file of 300 MiB: the first MD5 took 0.54 s and the next two 0.03 s, handshake included; SHA-256 took 0.26 s and then 0.04 s.

**Who sees one?** Those who may read the file, and its owner, since a digest confirms a guess at the contents. A token that may only upload sees them too: that is how a transfer is checked.
