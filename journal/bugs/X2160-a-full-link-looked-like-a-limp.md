# X2160. A full link looked like a limp

- **Showed** in `TestO1...`, about one run in two: a far server was left out as "far slower than the others".
- **Cause,** from a trace of each tick: both far servers had backlogs of up to 17 s, and one of them got each record 100 to 400 ms after the other. The rule allowed a fixed 100 ms.
- **Fix:** a server may also lag by three times what the others take to sync a record. A real limp idles the others, so in the simulation it is found as soon as before.
- **Test:** `TestX2160...`, in the simulation.
