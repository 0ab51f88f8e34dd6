# X4111. A `close` waits for minutes on a choked link

- **Found by:** the whole-grid simulation, on seed 179953098347728 at 2d9e00b0.
- **Showed:** during a catch-up the link had 2 Mbit/s and 3% loss. The witness and one metadata server were down, so the primary lost its lease five times in a minute.
  Two saves, of 300 and 600 KiB, took 94 and 89 s, of which their mount was paused for 28. They succeeded when the faults ended. Nothing was lost or wrong.
- **Cause:** the pacer gave all saves of over 256 KiB a twelfth of the link, while small reads and awaited copies wanted the rest. That was about 5 KB/s for each of these.
  Each time that a store then seemed silent, they began again.
- **Fix:** below 8 Mbit/s the three classes of saves share alike. The judge is unchanged. [438](../438-large-saves-on-a-narrow-link.md) has the trace and the comparison.
- **Cost:** on such a link, when it is full, small saves and reads get a third of it in place of two thirds.
- **Test:** `TestX4111NoClassOfSavesIsStarvedOnANarrowLink`. The seed passes at 2d9e00b0 with this fix and [X4250](X4250-reads-keep-a-narrow-path-full.md)'s.
