# 341. A restore only adds and replaces

Seventeen bugs had one cause. A restore from a snapshot took the old inode wherever it was now, and gave it its old place, rights and contents.
An inode carries things that a snapshot lacks: other names, newer entries and versions, and whoever has it open. Each guard of [287](287-checking-snapshots.md) covered one of those, for one caller.
What could not be taken was copied by the client, by a second set of rules.

| option | outcome |
|---|---|
| a guard for each bug | rejected: V11 chained three restores that each passed the guards |
| copy everything | rejected: a deleted petabyte would take days, and a project's owner could not recover a member's private files |
| share blobs between inodes | rejected: a new format for the catalog, repair and the collector |
| use the inode again only where that is plainly safe, and make a new one otherwise | chosen |

The primary decides everything. Each step brings unused inode numbers, so it makes directories, links and empty files itself, with their old owners.
For a file with bytes, the client uploads them and names the snapshot's path in its `Create`. The primary cannot tell whether they are the right bytes, so a copy belongs to its caller, and goes only where the caller could write by hand.
For the same reason nothing records that a file is a copy: a stolen account could forge that, and later restores would pass it by. A repeated restore compares the bytes.

## What the model found

`TestRestoresOnlyAddAndReplace` gives every write a text of its own, and tracks which texts each of five callers could read: in the tree, in its past, in snapshots and through descriptors.
Among 1,700 seeds it found three ways through the first draft, after all the scripts of the seventeen bugs had passed.

- A hard link came back to a file whose other name was in a private directory, and led to the versions that had been written there.
- A restore closed a directory again, and then put its secret into a file that the caller had opened meanwhile.
- A file was moved out of a private directory, opened and deleted. The restore put that inode back, with its secret.

## An old demand that was wrong

`TestX2270...` once required a member's restore to reopen his own closed directory, with a newer secret in it. That is A3, so it now requires that the secret stays hidden.

## Left

- X3150, X3151 and X3153, which [366](366-what-a-restore-may-reveal.md) ends.
- Two names of one file that are both copied become two files.
- A directory's replaced extended attributes are not kept.
