package bench

import (
	"fmt"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// Mounts returns a site's mounts in a lab grid's directory: SITE, SITE-2 and so
// on. A folder with nothing mounted on it does not count, or the local disk
// would be measured in the grid's name.
func Mounts(gridDir, site string) (mounts []string) {
	for name := site; ; name = fmt.Sprint(site, "-", len(mounts)+1) {
		path := filepath.Join(gridDir, "mnt", name)
		var mount, parent unix.Stat_t
		if unix.Stat(path, &mount) != nil || unix.Stat(filepath.Dir(path), &parent) != nil || mount.Dev == parent.Dev {
			return mounts
		}
		mounts = append(mounts, path)
	}
}
