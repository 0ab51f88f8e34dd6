# 160. Identities that one side lacks

## An ACL at another centre

Ada shut Bob out of a file, and ran `sed -i` on it at a centre that has no number for Bob. Bob could then read it.
The mount showed his entry with the id -1, on purpose, so that writing it back would fail. But the kernel refuses to show such a list, with `EINVAL`,
and tools take that to mean that there are no ACLs. They then copy the mode, whose group bits were the mask. Groups were lost likewise: one that showed as 65534 could not be given to the new file.

| option | outcome |
|---|---|
| refuse the write with another errno | `sed -i` and `cp` go on to set the mode whatever the error, and the mount cannot tell that from a `chmod` that is meant |
| hide strangers' entries, and put them back at a write | these tools write to a new file, which has nothing to put back |
| show the grid's number as it is | a local user may have that number, and a mistyped `setfacl` would name a stranger |
| hand out numbers as strangers are met | an archive that is unpacked on another mount would name other people |
| **the grid's number plus 2^31** | chosen: it needs no state, and means the same at every centre |

The cost is that `ls -l` shows ten digits where it showed `nobody`. Grid numbers from 2^31 - 2 up have no stand-in. Reading an ACL that names one fails with `EPERM`, which tools report.

## Imports and exports

An administrator's `twinfs sync` stored local uid 1001 as the grid's 1001, who is nobody, and reported success. It translated as an administrator's mount does, where numbers pass unchanged.
A copy now carries only numbers that are known to match: those of a centre's map, or root's, nobody's and the caller's own. Matching by name was not built, as a name at one centre may be another person's in the grid.
A backup has no centre, so `--numeric-ids` gives the old behaviour when it is asked for.
