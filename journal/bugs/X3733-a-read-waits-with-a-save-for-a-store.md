# X3733. A read waits with a save for a store

- **Found by:** following a tester's lead.
- **Showed:** a site and one store were down, and a job synced a log whose start was on that store. On that mount, `cat` of the log waited until the store was back, 65 s later. Another mount gave `EIO` at once.
- **Cause:** a read saves the appends that it reaches, and X3452's fix lets that save wait ten minutes.
- **Fix:** once the save has taken 50 s, and a store is down, the read gives `EIO`. The appends are kept.
- **Test:** `TestX3733...`
- **The rest of the lead:** `touch` and `chmod` of that file wait too, since its bytes must be saved first. `ls -l`, a read of older bytes and a shared `flock` waited 9 s. `twinfs unmount` was refused at once, as the mount was busy.
