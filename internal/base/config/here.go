package config

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
)

// Here returns the first of some relative paths that exists, or "". It refuses one that another user may have left
// there: that could name a grid of theirs, and the credentials with which to save the user's files in it.
func Here(paths ...string) (string, error) {
	for _, path := range paths {
		if _, err := os.Stat(path); err != nil {
			continue
		}
		for part := path; part != "."; part = filepath.Dir(part) {
			if info, err := os.Lstat(part); err != nil || !isOwn(info) {
				return "", fmt.Errorf("the %s here belongs to another user; give --config or set TWINFS_CONFIG, to say which grid you mean", part)
			}
		}
		return path, nil
	}
	return "", nil
}

// isOwn also counts root's files, and for root those of whoever ran sudo.
func isOwn(info fs.FileInfo) bool {
	owner := int(info.Sys().(*syscall.Stat_t).Uid)
	return owner == 0 || owner == os.Geteuid() || os.Geteuid() == 0 && os.Getenv("SUDO_UID") == strconv.Itoa(owner)
}
