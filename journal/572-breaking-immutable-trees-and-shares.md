# 572. Breaking immutable trees and shares

*2027-01-10.*

Someone who wrote neither read both, and then used them on a grid of real processes: as three ordinary users at two centres, on strict mounts and one that writes behind.

## Found, and fixed

| | |
|---|---|
| [X4580](bugs/X4580-a-closed-thawed-tree-is-read-from-the-cache.md) | A user who was shut out after a thaw read the tree from the kernel's cache. |
| [X4581](bugs/X4581-a-frozen-fifo-is-open-to-all.md) | Anyone could open a private FIFO in a frozen tree. |
| [X4585](bugs/X4585-removing-a-share-opens-a-file.md) | Removing a share took away an entry that shut its user out. |
| [X4582](bugs/X4582-a-frozen-part-keeps-the-rest-shared.md) | A frozen part stopped a share's removal. |
| [X4583](bugs/X4583-webdav-hides-a-frozen-tree.md) | WebDAV replaced a folder that had a frozen tree, and hid that. |
| [X4584](bugs/X4584-a-frozen-files-ctime-changes.md) | A `chmod` that changed nothing was not refused. |

The first two have one cause. Rules that were enough for snapshots now serve trees at working paths, and a mount that is sent no opens.
Nothing changed the names, contents or rights of a frozen tree: the guard goes by the keys that a change wrote, so every way in meets it.

## What held

- **Writers during `on`,** on both kinds of mount: a new file, a truncation, an append, a file that was synced and idle, a deleted file, and a mapping that had been touched 17 s before and had no descriptor left.
- **Write-behind** in the directory above: renaming or replacing the top, and changing a hard link outside.
- **Restores** from the trash and from snapshots, `cp`, `sync` and a WebDAV `PUT`. A tree that was deleted after a thaw, and restored from a snapshot of when it was frozen, came back writable.
- **Commands on an earlier state,** from inside, through a bind and on a mount of its own. Each refused, and none acted on the present.
- **The primary killed** 0.25 s after each of `share`, `--remove`, `chmod -R`, `on` and `off` began on 20,000 files; and `share` and `on` killed themselves. `fsck` and a backup followed.
- **A thaw while a site was cut off.** That site flagged its answers, and showed the present after the heal.
- **Shares** that overlap, lose `--write`, or are with a group; and some thirty malformed commands.
- **Servers and a mount of 0.4.0,** before and after the servers were upgraded. Freezing and sharing were refused, and the other commands worked.

## Left

- A writable mapping that has not been touched has no lease, and FUSE does not tell of it. So it does not stop `on`, and its later stores fail only at `msync` or `close`. Failing the page's first read would kill programs that only read. *[X4830](bugs/X4830-a-store-to-a-frozen-file-is-lost-in-silence.md) has since chosen that.*
- An earlier state cannot be dropped or closed once its top is deleted.
- A hard link in two shares with one user loses its entry with the first. A mark knows only the marks above it.
- Someone with `--write` can fill the top's extended attributes, and so block a further share until the owner removes those.
- `snapshot restore`, `sync` and `rm -r` stop at a frozen part that they would change.
- A server or mount of 0.4.0 refuses `immutable` and `share` in words that do not mention the upgrade.

Not tried: S3, a restore from the backup, a forced promotion, relays, and older kernels. That scoped tokens cannot freeze was only read in the code.
