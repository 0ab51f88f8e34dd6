# X1001. A history that no store has heard of is not kept

- **Found by** X960's fixer, by reading.
- **Shows:** what is left of [X960](X960-two-empty-disks-and-an-old-one.md)'s loss. A majority drops the rest, confirms a save, and loses all its disks, before any store at the site has had an answer to a heartbeat.
  The save's copies are then deleted as orphans. Not seen on real processes: the test takes the stores' knowledge away.
- **Cause:** a save does not wait until its stores have the membership's milestone.
- **Done:** stores send a heartbeat as soon as they hear that the mode has changed, which is when clients do. After a single server's drop it takes up to 1.3 s.
- **Tried, and not kept:** the primary held back a save's answer until the stores with its copies had shown the present milestone in a heartbeat.
  - In the simulation, with stores that never learn it, 73 single-site saves were confirmed without this and none with it.
  - On real processes, on a busy machine, the slowest save across a follower's orderly stop rose from 30-76 ms to 1.6-2.6 s (four stops each).
  - It was not whole. A store shows a milestone before that is on its disk, and a store that is down was not waited for. One of release 0.1.0 shows none, so its saves would wait for ever.
- **Fix:** a membership takes effect only once [the stores have synced its milestone](../135-the-stores-remember.md). It is pushed to them, so no heartbeat is waited for.
  Old disks then elect nobody, and a promotion keeps every copy. An orphan that nothing accounts for is kept for 30 days in any case.
- **The names cannot be kept.** A single-site change is promised to survive the loss of a server, not of the site, and is on that site's two metadata disks.
  Stores hold blobs under inode numbers, and the witness only a record's number. In this story both disks are lost, so no disk that is left ever had the name.
  A third copy would move the story to three lost disks. What can be done is to say so, and to keep the bytes: the grid waits for `twinfs promote`, which is the operator's word that those changes are given up.
- **Tests:** `TestX1001...` in `internal/testing/sim` and `internal/meta/repair`. The first replaces one that erased the stores' knowledge after the save, which no fix could pass.
- **Attacked,** by reasoning: I looked for another disk with the names. A server that follows while it is out of sync may have some, and is used if it is promoted, but no save waits for it. The proof stands for a change that is promised on two machines.
