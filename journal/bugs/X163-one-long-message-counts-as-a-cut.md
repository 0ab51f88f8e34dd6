# X163. On a very narrow path, one save in transit counted as a cut

- **Found by** a tester of the first fixes.
- **Showed.** As [O10](O10-a-narrow-path-loses-a-delegation.md), at 250 kbit/s: four closes of 60 KiB gave `EIO` and a `mkdir` was gone, because someone listed the directory.
- **Cause.** Only a whole batch counted as a holder's progress. One can be 128 KiB, which takes longer than a recall's 1.5 s below 700 kbit/s.
- **Fix.** The transport tells the server as parts of a message arrive, and those count too, for the session as for recalls.
- **Test.** `TestX163APathOnWhichOneSaveTakesSecondsLosesNothing`.
- **Cost.** None. The bound of a minute stays.
