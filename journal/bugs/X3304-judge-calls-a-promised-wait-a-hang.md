# X3304. The simulation's judge took a promised wait for a hang

- **Found by** the whole-grid simulation: 1 of 47 seeds with `-faults none,chaos,chaos,chaos`, seed 1000 at aa572032.
- **Showed:** an append waited 67 s, while the stores with both copies of its file's start were down, and then succeeded.
- **Cause:** since X3452 such a save waits for up to ten minutes, as the promises say. The judge allowed any call a minute.
- **Fix:** for saves alone, the judge leaves out the time in which a site that serves has a store down, and the other site has one down too or is out of sync. Real grids are judged as before.
- **Test:** `TestX3304...` in `testing/check`.
- **Cost:** the judge does not know which stores have a file. So in those times it would miss another save's hang of under eleven minutes.
