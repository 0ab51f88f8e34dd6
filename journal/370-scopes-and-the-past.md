# 370. Scopes and the past

A scope is a path, and versions, the trash and snapshots move with their inodes. So moving a tree into a scope published all that it had ever held (A31).
Nothing records the path that a version had. These options were reasoned, and only the last was built.

| option | why not |
|---|---|
| Store the path with each version | A climb at every save, a new format, and nothing for the versions that exist |
| A new stamp for "came into this directory" | A new format, which must wait for the end of an upgrade |
| Show only what ended after the last `named` stamp on the way to the root | Any rename hides the past from the usual token, which is for a whole home. A directory that comes out of the trash gets a new stamp, so its files could not follow it |
| The same, but ignore a stamp that the trash gave | A token could delete a directory and restore it, to wash the stamp away |
| The same, with the two exceptions below | chosen |

- A directory cannot be renamed into another project, and a file that is leaves a `crossing`. So if the scopes cover a whole project, only crossings count below its top.
  The record's own project must be in scope too, or making a project of the public folder would publish its past.
- For what came out of the trash, the former entries of that name say since when it had been there.

A token for `/` sees everything. A caller without scopes pays one comparison.

## What was left

A clock that is set back, an absence through the trash, and a past that a new project inherits. [409](409-an-arrival-is-later-than-what-it-brings.md) ends those.
