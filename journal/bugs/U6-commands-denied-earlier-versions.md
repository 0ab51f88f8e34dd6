# U6. Commands said that an earlier version did not exist

- **Found by:** independent testing as a researcher.
- **Showed:** `sum`, `stat`, `du` and `find` gave "no such file" for a path that `cat` read, and advised using a mount.
- **Cause:** the mount makes up `.twinfs-versions`, and the commands asked the servers.
- **Fix:** they refuse the path, with the true reason. They still cannot read it, though `cp` and `sync` can.
- **Test:** `TestU6...` in `test/posix`.
