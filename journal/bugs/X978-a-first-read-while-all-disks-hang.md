# X978. While every metadata server's disk hung, a command's first read failed

- **Found by** a tester of [X536](X536-frozen-just-after-a-first-open.md)'s fix.
- **Showed:** `twinfs cat` gave "the stores cannot be listed" after 16 s.
- **Cause:** the servers stayed current, and a record that changed a store's row could not be committed. The list depends on every such row, so each server waited 2.6 s for the commit and sent the client on.
  The file itself could be opened at once.
- **Tried first:** listing the stores before the open is reported. It still failed.
- **Fix:** a list waits half a second for its records, and is then sent flagged, as a stale server's would be. An old list misleads nobody: a store checks what it is asked for.
- **Cost:** none.
- **Test:** `TestX978...` in `test`.
