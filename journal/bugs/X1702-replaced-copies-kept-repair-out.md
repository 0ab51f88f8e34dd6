# X1702. A site with room to catch up never did, as it kept its replaced copies

- **Found by** reading [X1641](X1641-a-copy-that-could-not-fit.md)'s fix against [S1](S1-full-site-never-catches-up.md)'s. It was in no release.
- **Shows:** a returning site keeps replaced copies until a store has under 4 GiB free. Repair now stopped at 32 GiB on a store of 1 TiB. So if more was overwritten during an outage than the site had room for, each waited for the other, and the files stayed at one site for good.
- **Why no test saw it:** on a store of under 128 GiB, the first threshold is the higher one.
- **Fix:** `canSpare` counts only the room that repair may use.
- **Test:** `TestX1702...` in `catalog`.
