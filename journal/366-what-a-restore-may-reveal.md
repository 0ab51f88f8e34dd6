# 366. What a restore may reveal, and whose a copy is

[341](341-a-restore-only-adds-and-replaces.md) left three leaks, and took from a project's owner the power to restore a member's renamed file. Only the chosen options were built.

| problem | option | outcome |
|---|---|---|
| an old descriptor reads what is restored in place (X3150, X3151) | ask who has the file open | rejected: opens reach the primary late, or never |
| | always copy | rejected: an owner could not recover a member's private files |
| | count each inode's exposures | chosen. One is a name in another directory, or rights that may let someone new read or search. Only inodes that a snapshot may show keep a count |
| the top has been opened (X3153) | refuse, as below other directories | rejected: one new member would end all restores |
| | close what comes back to the newcomers | chosen. It loses the rights of others, and of its group unless that is the old top's. Files below a directory that is closed so keep their modes |
| a copy belongs to its caller (X3076) | have the primary copy inline bytes | rejected: they move to the stores within seconds, so only a unit test would gain |
| | compare the SHA-256 of each blob | chosen. The catalog has those already. On a real grid, files of 10 bytes to 40 MB were all proven, whether a mount or `twinfs cp` had written them |

A session may write every file that it has numbered. So an inode that a restore makes for another user has a flag that denies this.

The model of restores no longer excuses bystanders, and passes 200 seeds. It still leaves the tops' rights alone.

## Left

- A file that was edited or appended to has other blobs than its copy, so that is not proven. Nor can the owner copy what it may not read. Both need blobs that two inodes can share, and X3083 needs those to be counted once.
- Older snapshots and newcomers' own files, which [X3620](bugs/X3620-a-restore-fills-a-file-that-was-opened-before-an-upgrade-ended.md) and [X3621](bugs/X3621-a-restore-gives-a-newcomer-the-file-that-it-owned.md) ended.
