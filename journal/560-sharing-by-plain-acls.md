# 560. Sharing by plain ACLs

*2027-01-10.*

**Problem.** To share with a colleague at another centre, a user had to find a stand-in number, and `setfacl -R` took 70 ms a file. A share had to be plain ACLs, open nothing that was not named, and be removable exactly.
The options below were reasoned. Only the last of each table was built.

## Telling a share's entries from others
An ACL does not say who made an entry. After an interrupted run, the share's own entries look as if they had always been there.

| option | |
|---|---|
| Remove every entry for that name. | It takes away what `setfacl`, or a share of a subdirectory, had given. |
| A note on each file that had an entry. | A user's attribute needs the right to write, so a file of mode 0444 cannot have one. `cp -a` would copy it. |
| Note only where a file differs from its directory. | A file that is made or moved later would be given a past that it never had, and stay open. |
| **Survey first, and note on the top directory each inode that had an entry.** | It costs a listing. A million inodes that were numbered in a row take a few kilobytes. |

The note could not be an ordinary attribute: whoever was let in to write could then forge one, and keep the share after its removal. So `user.twinfs.shares` goes by the rule for ACLs.
A note on a directory that the other made is not believed either.

## The mask
`setfacl -m u:bob:r` works the mask out again, and so brings back every entry that a `chmod 600` had held back. A share widens the mask only by what it gives, and takes those bits from the other entries.
Their effect is the same, and a property test holds that over 20,000 random ACLs. The price is that a later `chmod g+r` does not bring those entries back.

A default ACL has a like trap: it switches the umask off. `setfacl` copies the directory's mode into it, so with a umask of 077 in a directory of 755, all later files would be open to all. A share takes both into account.

**Wrong guess.** The first design set each entry to its past joined with all the shares that cover it. Removing an inner share would then have opened a file that had been closed by hand under an outer one.
Other shares now only keep rights, and a removal never adds one.

## Two changes at once
A listing can be minutes old when its last entry is reached, and two shares of one tree would overwrite each other's entries. So each change says what it expects to replace.
A condition on `ctime` was simpler, but a file that is being written would never have met it.

## The twins
Random modes and edits are compared with GNU's `chmod` and with `setfacl`. That found two rules that their manuals do not give: any mention of the mask, even its removal, stops it from being worked out, and `setfacl -R` does not go below a link that it is given.

## Measured
One run of `test/measure/centre.sh twinfs rights`: 100,000 empty files, an ordinary user on a centre's mount, through a relay, at 9 ms. The whole grid shared four idle cores with the command, and had its disks in memory.

| | files a second |
|---|--:|
| `setfacl -R` on the mount, of 100 files | 62 |
| `twinfs rm -r` | 11,500 |
| `twinfs chmod -R`; `chgrp -R`; `setfacl -R -m` | 13,600; 15,000; 13,600 |
| a first `share`, with its survey | 12,000 |
| the same again, which changes nothing | 16,800 |
| `share --remove`; `setfacl -R -b` | 8,000; 8,900 |
| a second share of the same tree | 5,800 |

**Missed.** The goal of 10,000 is met only for files that have no ACL yet. One that has costs a further request, and two in a new share, since a listing does not carry ACLs.

The mount read its table of mounts for each batch of changes, with no rest, which took two thirds of its processor time. Resting between readings took it from 360 to 90 µs a file, on busy cores.
