# X2275. No restore while a site was down

- **Showed** after a forced promotion: `snapshot restore` left every overwritten file, as "short of a copy". So it did whenever repair owed the old contents one.
- **Cause:** a step counted that refusal like any other, so the primary never had the copy made, as it does for a save.
- **Fix:** such a file begins a step, which waits for its repair. It is left only if that fails.
- **Cost:** those files are repaired one at a time.
- **Test:** `TestX2275...`.
