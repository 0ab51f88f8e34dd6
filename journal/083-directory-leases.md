# 83. Exclusive leases on directories

*2027-01-05.*

**Problem.** Once [every create was committed](073-only-written-bytes-wait.md), a small file took two round trips from the primary's site, where
it had taken one. The old way, [answering alone](037-asynchronous-creates.md), was wrong because other machines could tell.

**Design.** A session that is alone in filling a directory gets a hold, which is a field of the directory's inode, so every server knows.
It answers plain creates itself, and commits each file with its first save. Whoever could notice is refused with `Held`, sends `EndHold`, and
asks again. `EndHold` is an ordinary change that touches the hold's callback, so waiting for the holder needed no new mechanism.

| question | chosen, and why |
|---|---|
| What must end a hold? | Only what could notice a file that is not there yet: a miss, a listing, the directory's times, a change to the directory. The plan was for hits to end it too, but committed files are never in doubt. So others can read a job's results while it goes on. |
| How does the holder know a new file's owner, mode and ACL? | It copies the answer to an earlier create by the same caller with the same mode and umask. A copy of the rules in the client would have to agree with the servers' for ever. The price is that a directory's first file takes the usual way. |
| How does it know that a name is free? | From the names that came with the hold, if there were at most 256. Otherwise from the look-up that the kernel has just made, since nobody else can add a name. So a large directory can be held too. |
| How long may a file stay uncommitted? | 100 ms. It is then created alone, without waiting for its bytes, as it is on a recall. A file that stayed uncommitted until its close would need the lease renewed for hours, and a recall would wait for a full link. |
| How does the holder learn that it may begin? | It asks for callbacks, as for any answer. A grant in the create's reply would have been quicker by a trip, but a recall could overtake it. |

A holder that is frozen or cut off for over a second loses the hold. Its file is still created if the name is free, and otherwise its
`close` fails: the create is exclusive, so its bytes never land in another's file.

**Measured,** on a busy machine at 9 ms, one writer of 4 KiB files, p50 from open to close: 10.8 ms at the primary's site, where it had been 23;
20.1 ms at the other, and 20.0 ms at a centre. 512 writers on one mount filled one directory at 4,300 files a second, where they had managed 82.

**Later.** A hit does end the hold if its file has yet to be saved: see [entry 103](103-attributes-wait-for-close.md).
