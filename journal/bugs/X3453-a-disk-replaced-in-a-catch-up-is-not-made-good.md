# X3453. A copy that is lost during a catch-up is never made again at its site

- **Found by:** independent testing of the core.
- **Class:** loss.
- **Promise:** repair.md: "Each part of it stays on two machines there until all of it has crossed."
- **Showed:** a file of two parts was saved in an outage. The site returned, and a store at the other got an empty disk. One part crossed, and the site was lost again.
  Repair left that part on one machine, and a store's loss 25 s later lost the file. If the disk is replaced just before the return, the file survives.
- **Cause:** `loseCopy` sets `thinned` only if the blob then needs nothing, and this one still lacked the other site. Repair makes just that copy. The blob then has one at each site, and leaves every queue.
- **Fix:** a blob is `thinned` whenever it loses one of two copies at a site, whatever else it lacks.
- **Test:** `TestX3453ASecondCopyThatIsLostBeforeItsBlobCrossesIsMadeAgain`.
