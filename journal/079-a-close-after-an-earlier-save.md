# 79. A close after an earlier save

*2027-01-05.*

## The problem
A program wrote 1 GiB, a store that held a copy was destroyed, and 15 s later the program closed the file. The close succeeded, and
the other site could not read the file. That had been fixed once, by refusing a receipt from a store that is down. It came back when
every flush began to save: the program had started a child, which closed its copy of the descriptor. That saved the file, and left the
program's own close with nothing to do. The first promise is about that close, and the program knows of no other.

## Options (reasoned, except the last)
1. **Call it a store lost after the save.** True, but the writer cannot tell, and may delete its own copy on the strength of the close.
2. **Pass over a child's flush.** That is the guessing from `/proc` which [lost data](073-only-written-bytes-wait.md). Nor does it cover a save that was
   made because the unsaved work had grown too large, or one made while the other site was away.
3. **Ask at every flush.** Most files are flushed twice at once, so this doubles the commits.
4. **Ask if the last answer is over a second old.** Chosen. A save with no edits checks the whole file as any save checks its base, and waits for
   repair likewise. A store is missed only after 3 s of silence, so the second adds little to a doubt that is always there.

A close long after an `fsync` now costs a round trip. It fails only if both sites are up and the missing copy cannot be made. With the sites parted it
asks nothing, since what was saved is as safe as it can be made.

## What the test found
It closed the file the moment that the store was marked down, and got `EIO`. Repair plans from a view of the stores that can be 250 ms behind the catalog.
It saw nothing to copy, met no error, and so used up its five tries at once. Ordinary saves hid this by asking again. It now pauses after any try that did not help.
