# 410. Who removed a journal

A commit and the removal of a crashed job's journal can have the same names and times ([X3330](bugs/X3330-a-stalled-removal-loses-a-hot-journal.md)). Only the last option was built.

| option | outcome |
|---|---|
| Put every journal in doubt | the restore of any database would fail |
| Compare the change counters in the journal and the database | SQLite writes that page first, so a crash within a commit would pass. It also needs the right to read both |
| Record the remover's process | [340](340-undoing-a-removal.md) rejected that, as it reads `/proc` |
| Record whether the thread that last wrote and closed the file removed it | chosen. Each FUSE request names its thread. It costs a write one atomic store, and the inode one bit |

The close alone would not do: a child that goes on to run `rm` closes the descriptors that it inherited.

The bit is only a further condition for calling a journal spent. Without it the restore fails and names the journal, since a thread may be unknown, or a program may change threads between two calls.
So does a copy of `.twinfs-versions/DIR@TIME`, through a stand-in that cannot be read.
A file of under 512 bytes needs no bit, as SQLite never plays one back.
