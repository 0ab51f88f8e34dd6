# V7. An open file that the safety net had taken grew past every quota

- **Found by:** independent testing of snapshots, the trash and quotas.
- **Showed:** 64 MiB were saved to an unlinked file, under a limit of 4 MiB.
- **Cause:** it counted only in the net, which has no limit.
- **Fix:** a save that enlarges it fails unless the whole file would fit in the quotas that it left. Each such file is judged apart.
- **Test:** `TestV7...`.
