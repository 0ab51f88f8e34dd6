# X4251. A slow link ages the last look before a deletion

- **Found by:** the whole-grid simulation, in one of 36 runs of X4111's faults with other schedules ([438](../438-large-saves-on-a-narrow-link.md)).
- **Showed:** a store's disk was swapped, and 215 ms later the grid deleted a surplus copy that had become that site's last. The other site still had the file, so nothing was lost.
- **Cause:** before a deletion, the stores with the other copies were all asked at once. The neighbour's answer grew old while the far store's crossed a choked link.
- **Fix:** the stores at the deletion's own site are asked last. A disk that goes between that answer and the order still cannot be noticed.
- **Cost:** one more round trip within a site, for each batch of surplus copies.
- **Test:** `TestX4251ADiskThatGoesWhileTheFarSiteIsAskedStopsADeletion`.
