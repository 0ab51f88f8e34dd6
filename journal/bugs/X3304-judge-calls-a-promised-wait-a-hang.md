# X3304. The simulation's judge took a promised wait for a hang

- **Found by** the whole-grid simulation: 1 of 47 seeds with `-faults none,chaos,chaos,chaos`, seed 1000 at aa572032.
- **Showed:** an append waited 67 s, while the stores with both copies of its file's start were down, and then succeeded.
- **Cause:** since X3452 such a save waits for up to ten minutes, as the promises say. The judge allowed any call a minute.
- **Fix:** for saves alone, the judge leaves out the time in which a blob of that very file has copies, at the sites in sync, only on stores that are out. The grid says where the copies are, and the simulation which stores are out. Real grids are judged as before.
- **Test:** `TestX3304...` in `testing/check`. The fault `sole-site-store-reboots` makes such waits: 10 of 12 seeds failed while the judge saw no blobs in long logs, and none since.
- **Left:** an unlock also waits for what its user's killed programs left unsaved (seeds 179951339802814 and 179951375806376 at 44d4b8ac; a first guess blamed its own process's logs). The judge cannot name those files, so it excuses the locked counter while any blob could lack a source.
- **First tried:** excusing every save while any blob could lack a source. That would have missed another file's hang of under eleven minutes.
