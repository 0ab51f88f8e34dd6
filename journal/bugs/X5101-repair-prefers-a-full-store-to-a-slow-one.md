# X5101. Repair preferred a full store to a slow one

- **Found by:** reading the change that has repair go round slow stores. It was in no release.
- **Cause:** repair asked for a store that is not slow, and took a slow one only if that failed. But a client's last resort is a store that seems full, stalled or down, since its listing may lag.
  So where only a slow store had room, each order went to a full one, and files stayed at one site for as long as the mark lasted.
  The test of that case passed because its stand-in for the client had no last resort, and its full disks took copies.
- **Fix:** a slow store is passed over only for a sound one. The stand-ins now behave as the real things do.
- **Test:** `TestX5101ASlowStoreTakesTheCopiesThatNoOtherCan`.
