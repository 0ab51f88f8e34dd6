# X3956. A catch-up slows saves on full processors

- **Found by:** a review of what [KJ49](KJ49-a-catch-up-starved-live-saves.md) left.
- **Shows:** in [two runs](../417-repair-rests.md) whose saves all but filled four cores, they kept 85 and 84% of their rate. In the throttle's model, changes of 40 ms take 53.
- **Cause:** repair gives way only once changes are a third slower.
- **Open.** No fix was tried. A narrower margin may take noise for harm, and hold repair back.
- **Test:** `TestX3956...` in `meta/repair`, which is expected to fail.
