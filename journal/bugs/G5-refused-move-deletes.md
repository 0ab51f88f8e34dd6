# G5. A MOVE or COPY that was refused had deleted its destination

- **Found by** the review of 0f0cbb5.
- **Showed.** A 403 or 507, and the file or tree at the destination was gone.
- **Cause.** The gateway cleared the way first. The rename then checked modes and quotas, or the copy ran out of room.
- **Fix.** A rename can now set aside what is in its way, in the same transaction (`Rename.aside`). The gateway deletes that afterwards, by its inode. A COPY of or over a tree is built under a spare name first. Two renames through a spare name were rejected: a gateway that died between them would leave the source under neither name.
- **Test.** `TestG5...` in `test/access`.
- **Cost.** Protocol 5: under an older primary such a request is refused. Old and new must fit a quota together. A token must be allowed to make names beside the destination. The trash has the old tree under its spare name, and what cannot be deleted stays under it.
