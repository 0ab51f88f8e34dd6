package main

import (
	"errors"
	"os"
	"strings"
	"testing"
)

func TestANodeDoesNotStartEmptyBeneathItsDisk(t *testing.T) {
	top := withoutLinks(t.TempDir())
	if err := errors.Join(os.MkdirAll(top+"/disk/used/packs", 0o755), os.Symlink("disk", top+"/link")); err != nil {
		t.Fatal(err)
	}
	const disk = "/dev/sdb TOP/disk/ xfs nofail 0 0\n"
	for name, row := range map[string]struct {
		data, configured, mounted string
		refused                   bool
	}{
		"not mounted":       {"disk/store", disk, "", true},
		"through a link":    {"link/store", disk, "", true},
		"mounted":           {"disk/store", disk, disk, false},
		"in use beneath":    {"disk/used", disk, "", false},
		"on another disk":   {"disk2/store", disk, "", false},
		"no longer a mount": {"disk/store", "#" + disk, "", false},
	} {
		table := func(name, lines string) string {
			lines = "/dev/sda / ext4 defaults 0 0\n" + strings.ReplaceAll(lines, "TOP", top)
			if err := os.WriteFile(top+name, []byte(lines), 0o644); err != nil {
				t.Fatal(err)
			}
			return top + name
		}
		if err := refuseUnmounted(top+"/"+row.data, table("/fstab", row.configured), table("/mtab", row.mounted)); (err != nil) != row.refused {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
