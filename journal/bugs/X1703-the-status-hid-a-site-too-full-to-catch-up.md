# X1703. The status did not say that a site was too full to catch up

- **Shows:** with 3% free no store counts as full, but repair has stopped. The status said only "Older files are still being copied", for ever.
- **Fix:** it names the stores that are nearly full, says that their site has no room to catch up or to replace a copy, and says what to do.
- **Test:** a case in `internal/admin/status`.
