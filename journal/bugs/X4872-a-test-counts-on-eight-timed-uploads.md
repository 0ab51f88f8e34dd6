# X4872. A test counted on each of eight uploads being timed

- **Found by:** a whole run of CI, in which `TestALargeUploadThatIsHeldUpIsFinishedByOtherStores` hung under the race detector. It then hung in 2 of 48 runs on two cores.
- **Cause:** in a traced run, the first try of one of its eight first uploads made only one copy. The upload succeeded, but was rightly not timed. So the client had seven times, repeated nothing, and the test held the next upload for ever.
  Why that try made one copy was not traced.
- **Fix:** the test saves until the client has times enough, and fails if that takes over sixteen uploads. It now checks both copies of those too. The rest is unchanged.
