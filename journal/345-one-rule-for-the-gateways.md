# 345. One rule for what the gateways remove, and one resolver

## The problem

WebDAV and S3 each decided, for each verb, what a symbolic link is and whether a removal is kept. Nine bugs came from the cases that one had and the other lacked: W1 to W5, W7, W10, W12 and A24.

## Removals

- **Guard each mistake of a tool.** WebDAV remembers, for each of rclone's connections, what it was shown through a link. Through S3 rclone uses many connections, and its deletions look like any others. Not built.
- **Move the old file aside, and then remove it recoverably.** That needs no new field, but costs every overwrite a second commit, and a gateway that dies leaves the file under a spare name. Not built.
- **Chosen:** `Create` and `Rename` can ask for the safety net, as `Remove` could. `Clients.Admit` sets that once, for both gateways. Only a half-made copy is removed without it.

A key that is overwritten often now keeps all its old contents, until the net's own limits give up the oldest. That cost has not been measured.

## Paths

`resolve.Tree.Locate` follows a path from the grid's root, and says whether a link was on the way. `resolve.Shown` says what a client sees for an entry. Both gateways use them, and locate again after a body.

## The rights of a copy

- **Make the copy of any closed file 0600.** It is simple, but each rename in a project would shut its members out.
- **Keep only the mode.** A file of mode 640 is then opened to the copier's group, and users whom an ACL named lose it.
- **Chosen:** carry the mode, group and ACLs if anyone is kept from reading, and otherwise give what a new file gets.

Tools rename a folder key by key, and skip the folder itself. So the folders that a copy makes take after those above its source, matched from the bottom. A copy into a folder that exists gets that folder's protection, as with `mv`.
A bucket's own mode is not carried: new buckets are private, so no copy out of one could be shared.
