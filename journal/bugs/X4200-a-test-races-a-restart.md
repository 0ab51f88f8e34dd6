# X4200. A test races a restart against the client's patience

- **Found by:** a whole run of CI on 69e94d9c. `TestOpenFilesOutliveARestartOfAllServersWithOtherClocks` got `EROFS` from a `Close`.
- **Showed again:** with up to 0.8 s added to each `fsync`, 38 of 60 restarts gave that error, from 5.0 s into the outage. Every one of those grids then resumed by itself. Processors alone, in 96 runs, did not do it.
- **Cause:** the test. A restart of every server has no promised length, and a client must refuse changes within 10 s of a fault. The test demanded no refusal, however long the restart took.
  CI's logs were not kept, so that its disk was the slow part is an inference.
- **Fix:** the save that meets the restart may now get `EROFS`, and only that, and only after 5 s. A second open file, saved once the grid is back, must succeed in every case. With 0.6 s added, 12 of 12 runs passed.
- **Its kin:** with up to 1.2 s added, `TestKL39WrongClocksDoNotEmptyTheTrash` failed 4 of 9 runs: a file did not expire. In the run that was read, a server had been out of sync, so the safety net was right to keep it.
  Waiting for all four before deleting did not help (3 of 6 failed), since a file that is made under a clock set back looks as old as the outage.
  So the test now tells the project's trash from the net, for both of its files.
