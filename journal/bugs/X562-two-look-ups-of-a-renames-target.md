# X562: two mounts still both won a rename, if the kernel had known its target

- **Found by** a tester of [X521](X521-two-renames-both-win.md)'s fix.
- **Showed:** both got 0 in 2 or 3 of 100 races for a name that had been another file's.
- **Cause:** the kernel checks what it knew of the target, and then looks it up afresh. The first of those made the mount forget the source.
- **Fix:** the mount keeps each thread's last two look-ups.
- **Test:** `TestX562...`. The one with two mounts meets the race far more often.
- **Cost:** none.
