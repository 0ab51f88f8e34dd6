# X2211: range leases lapsed just before the detour opened

- **Found by** `centre-loses-primary`, in 2 of 160 seeds, with a cut of one way and of both.
- **Showed:** a centre's `close` gave `EIO`, as another client had overwritten the file during the cut.
- **Cause:** a silent holder is waited for 1.5 s, and going round takes 2.3 s.
- **Fix:** a holder whose ping has been unanswered for 0.5 s says so through a follower, once. The primary then waits 2.2 s from that word.
- **Left:** a holder with no call at the primary notices no cut, and one behind a hung relay reaches no follower. Those get the `EIO` that docs/posix.md describes.
- **Tests:** `TestX2211...`
