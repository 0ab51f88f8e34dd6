# X1263. A killed salvage left short files that looked recovered

- **Found by** a tester, and confirmed by its fixer.
- **Showed:** a file was under its old name, empty or with only its first bytes. Someone who then released the site would lose the rest.
- **Cause:** each file was written under its final name.
- **Fix:** it is written as `.twinfs-partial-*`, and renamed once it is whole and has its attributes.
- **Cost:** a rename for each file.
- **Test:** `TestX1263...` in `admin/salvage`.
