# X4723. A directory's removal gave way to a killed program

- **Found by** killing a crowd of renamers, and then removing their tree. It was never released.
- **Showed:** the `rmdir` took a second. By the code, it would give `ENOTEMPTY` for an empty directory if the mount were late in noticing the death. That was not seen.
- **Cause:** a change that had been made in a second walk stood in the way until a check, once a second, found its thread gone.
- **Fix:** whoever would give way asks whether that thread lives.
- **Cost:** a read of `/proc` for each change that is in the way.
- **Test:** `TestX4723ARemovalDoesNotGiveWayToAKilledProgram`, which went with the second walk into [a patch](../patches/541-second-walks.patch).
