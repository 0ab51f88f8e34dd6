# V8. `twinfs sync --delete` took stale answers through a link

- **Found by:** independent testing of snapshots, the trash and quotas.
- **Showed:** at a cut-off site it reverted a backup, with no warning. `cp --stale refuse LINK` copied too.
- **Cause:** such a source is read through the kernel, whose answers carry no flag.
- **Fix:** a copy asks for the flag of each directory and file that it reads on a mount, and of the mount if a link leads off it.
- **Test:** `TestV8...` in `test/posix`.
- **Cost:** two more calls for each.
