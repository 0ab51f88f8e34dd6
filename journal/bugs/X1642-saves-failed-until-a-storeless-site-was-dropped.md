# X1642. Saves failed for 90 to 180 s when all of a site's stores died

- **Cause:** uploads gave up after 15 s, and copies for an edit after 5 s. The site was dropped after 90 s, and a new primary counted from zero.
- **Fix:** [164](../164-lost-paths-and-room.md). The site is dropped after 30 s, the finding is recorded for the next primary, and saves wait.
- **Cost:** stores that all restart together for over 30 s now make the grid single-site. If their disks only hang, the site stays, and a save fails after 65 s where it took 15.
- **Tests:** `TestX1642...` in `internal/meta/repair` and `test`.
