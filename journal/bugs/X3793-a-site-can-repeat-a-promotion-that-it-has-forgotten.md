# X3793. A site can repeat a promotion that it has forgotten

- **Found by:** a review of what [KJ15](KJ15-two-promotions-could-share-an-epoch.md) left.
- **Shows,** by reading: a site is promoted, its voters go back to older disks, and it is promoted again. If the clock went back to the same four seconds, the epoch is the same. Otherwise the jumps in numbers meet about once in 16,000 times, where it was 65,000.
- **Cause:** only the site and the clock set two promotions apart.
- **Open.** No fix has been tried. One that might do: tell clients the random boot number of the promotion's server.
  Drawing the epoch at random would pass the test, but a later promotion would then often have the lower epoch, and stores and clients remember the higher one.
- **Test:** `TestX3793...`, which is expected to fail.
