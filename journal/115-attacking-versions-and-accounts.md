# 115. Attacking earlier versions, the account sync and the commands

*2027-01-05.*

They were read by someone who had not written them, and tried on a running grid as root, as two users of a centre, on a mount that writes behind, and with each site killed in turn.

## What was found

| what happened | the rule now |
|---|---|
| A file in the trash could be truncated through an old descriptor, and kept no version. | Only an orphan keeps none. |
| Anyone who could write a file could push its versions out, by restoring 4,096 times. A token could discard them. | Others stop at 2,048, and no scope allows discarding. |
| Truncate a file, move it to a full project, restore it: any quota was passed. | A restore passes only the quotas that count the version. |
| A rollback put what had been private under the file's present mode, or made it set-user-id. | The mode is narrowed. Putting the old mode back could widen it, and a version knows only the mode at its end. |
| A file older than its project, moved out and changed, showed its new bytes under `@TIME`. | A file with a former entry is stamped from then on. |
| History was said to begin at `versions on`, before the tree had been counted. | It begins when the last file is reached. |
| While a site was down nothing could be restored: each version had one copy, and the repair that the error promised never came. | A revert has its copies made first, as a save does. |
| A file that had just been replaced whole was said to be short of a site, because of dropped blobs that awaited their release. | Such a change records the file as whole. |
| A wrong `--name-attribute` renamed every user, and so revoked every credential. | Renames count as removals do. |
| `find -name keep -o -print0` printed what it was written to spare. | An action is a test, as in find(1). |

Versions were also invisible in `twinfs quota`, their list gave numbers for users, and `restore` refused the path that a shell completes.

The first six have their tests in `namespace/versions_attack_test.go`. The eighth came from the catalog's own model test, which failed in 3 of 3 runs of 400 cases. The first fix looked only at what
the change itself had deferred, and missed releases left by earlier ones.

## What held

No way was found to read a version without having had the right then and having it now. Versions were read at each site with the other dead. Soft limits, defaults, and the audit log's names did as the
guides say, and so did bad sizes, times and commands. The packages' contents are as described, and the program compiles for arm64.

## What is left

The last pass still found something, so there is probably more.

- A truncation is charged to the newest version, and so to the owner, group and project of that time. After a `chown` or a move, their limit can refuse it until the versions are discarded.
- Whoever may move a file out of the project can delete it there, with its versions.
- A rollback takes a file that was made outside any project for an old one. It says what it leaves.
- The .rpm and the container file were not run.
