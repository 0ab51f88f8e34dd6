# One gate for every confirmation

A list of kinds of request said which answers must wait for a copy. It missed three kinds of restore and the snapshot (Y25, Y27, Y28, Y29), and clients passed it by (Y23, Y24, Q32).

**Chosen.** After a change's rules, `namespace/vouched.go` compares each inode that was written with what it was. The change vouches for a file that has a new generation, or a name where it had none.
An `fsync` and a snapshot write no inode, and say so themselves. A rename does not vouch, nor does a save in the background. The outcome remembers the files, so a retry is judged again.
`primary/confirm.go` holds the answer until they are safe for the sites then in sync.

**Before or after the commit?** A new generation is refused before, as it always was. A name is given first, and its answer waits. Refusing was considered: one file that cannot be copied would then stop a whole restore for good,
and a damaged file could never leave the trash. So such a restore happens, and is answered with an unknown outcome.

**Who asks the stores (Q32)?** The client could, but it could do nothing about a silent one except wait for the primary to miss it. So the primary asks, and takes a later heartbeat for an answer too.

**What failed.**
- Reading each inode's old state took a new file's save past its budget of 27 keys read, which a test holds. A creation now skips that read.
- Q32's `close` at first waited 32 s for the site to be dropped, and its mark still named that site. The confirmation of a background save now moves the mark, as a save does.

**Not covered.** A scheduled snapshot answers nobody, and waits for nothing.
