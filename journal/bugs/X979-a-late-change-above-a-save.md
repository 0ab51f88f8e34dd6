# X979. A killed client's late change could still move a path from under a later save

- **Found by** a tester of [X975](X975-a-late-move-of-a-directory.md)'s fix.
- **Showed:** as X975, if the save went through a symbolic link that the change replaced or moved, was written behind, or was over 256 directories deep.
  Likewise, a killed administrator's change to an account or a quota could undo a later one.
- **Cause:** the two changes had no target in common (`namespace/targets.go`).
- **Fix:** a change names the links that its caller has lately read (`Request.followed`), and passes them and the directories above them. One that is written behind
  notes its directories, and is held off like any other. One with too much to list meets every move of a directory and change of a link. All changes of accounts share a target, as do those of quotas.
- **Not chosen:** having the primary work out where a link leads. It does not know where mounts are, and anyone could hold others off by removing a link to their directory.
- **Cost:** a new field. The primary reads the directories above changes that are written behind too. Changing a link takes one more round trip if another has just followed it and made a change.
  So does moving any directory or link, just after a change that is over 256 deep, or whose user has read over 64 links. Such changes wait for that, up to 1 s. A client of 0.1.0 names no links.
- **Left:** [X1060](X1060-a-path-that-leaves-by-dot-dot.md).
- **Tests:** `TestX979...` in `test`, `meta/namespace`, `meta/primary` and `metaclient`.
