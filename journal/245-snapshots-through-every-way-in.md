# 245. Snapshots through every way in

## The problem

A snapshot had to be readable through a mount, the commands, Go, WebDAV, S3 and the browser. Earlier versions are resolved in the client, and so only a mount shows `.twinfs-versions`.

## What was chosen

**The servers resolve `.twinfs-snapshots`,** and every handle names its snapshot. The Go package then needed no code to read one, and nor did the commands or the gateways. The alternative was to parse paths in the client. It was not built: symbolic links and `..` would each have needed a case.

That leaves one hazard: **a file has the same inode in a snapshot as in the present.** Whatever goes by inode confuses the two.

| where | what would go wrong | cure |
|---|---|---|
| `cp`, `diff`, `tar`, `du`, `twinfs cp`, WebDAV's `COPY` | "the same file", or one of the two skipped | `Attr.Identity`, which `Info.Inode` and `st_ino` both use. One rule, in place of a check at some twenty comparisons |
| a mount's nodes | shared pages, locks and unsaved bytes | a third tree, with its own nodes and private handles |
| `twinfs du` | a project's present totals | it walks a snapshot |
| a hold on a directory | a deleted file called absent in the snapshot | holds and shadows answer nothing there |

The last was a wrong guess: the table of operations was thought to cover every lease. The first run of the whole-grid test failed on it, as `ls .twinfs-snapshots` gave `ENOENT`.

The names of a file share one node, so `cp -a` and `rsync -H` keep hard links. The tree of earlier versions numbers by path, and could not be reused for that reason.

A mount remembers what a name inside a snapshot leads to for 5 s, for each user, and a listing fills that memory. It always asks about the snapshot's own name, which can be deleted and given again, and at every open.
So a walk costs requests for each directory and open, and a whole path costs one more. The kernel keeps a file's pages across closes. It is not yet lent names or attributes.

A change in a snapshot was first to be refused as `ReadOnly`. But a client takes that for the wrong server and sends the change again, and a gateway answers 503, which tools retry. The mount and the Go package now refuse it themselves, as `EROFS` or 403.

In a snapshot that has been deleted, a mount gives `ESTALE`. With `ENOENT`, the C library ends a listing in silence, and a copy would pass for whole.

## Costs, and what is left

- A home is now a project. So a trash or a limit that is later set on `/home` does not cover it; one existing test did just that. `trash on` and `versions on` warn, and take `-r`.
- The browser finds a file by its path. For one that was renamed it lists each snapshot with a way into it, and does not search.
- A restore leaves a file that has since been moved out of the tree, and names it. Copying it instead was not built.
- The backup recipe uses `tar` and a list of removals, since a diff is in no order and a change of type must be removed first.

`TestSnapshotsThroughEveryWayIn` covers all of this on one grid, in about 20 s.
