# X110. A DELETE of a tree went on under its new name

- **Found by** a tester of the first fixes.
- **Showed.** A MOVE of the tree got 201, and a later PUT there 204. The DELETE then removed that file, and got 204 too.
- **Cause.** The top's inode was checked once, and the tree was then emptied by its inodes.
- **Fix.** Each removal depends, at the primary, on the top's still having its name. Renaming the tree to a spare name first would make it one step, but the trash would then have it under that name.
- **Test.** `TestX110...` in `test/access`.
- **Cost.** One more look-up in each removal. Such a DELETE gets 409. As with `rm -r`, a subdirectory that is moved out is still emptied. X320 is a COPY beside a DELETE.
