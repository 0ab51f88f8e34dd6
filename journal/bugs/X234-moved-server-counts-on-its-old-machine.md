# X234: a metadata server that was moved still counted as on its old machine

- **Found by** a tester of the first fixes.
- **Seen:** after `twinfs node replace` put a server on its neighbour's machine, the site went on alone and confirmed saves on one machine. After a move apart, which `twinfs status` advises, it stayed read-only.
- **Cause:** X135's fix read the addresses once, at start, and a replacement restarts nothing.
- **Fix:** the primary asks for the present addresses.
- **Test:** `TestX234AServerThatIsMovedCountsAsOnItsNewMachine`.
- **Cost:** none.
