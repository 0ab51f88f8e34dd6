# X1771. A save waited 68 s for a site that could not be dropped

- **Found by** the whole-grid simulation: seed 179941718396413 at 28bdd590.
- **Showed:** a sole site's stores all died while the other site was rejoining. The rejoin could not be recorded, so the storeless site could not be dropped. Saves failed after 68 s, which counts as hung.
- **Cause:** an upload waited 50 s for the drop, and only then began its usual 15 s of patience.
- **Fix:** the 50 s take in the usual patience. A store that is only slow is waited for as before.
- **Test:** `TestX1771...` in `internal/client/storeclient`.
