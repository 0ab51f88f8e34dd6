package main

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestX3420ALocalSalvageSyncsEveryDirectory(t *testing.T) {
	top := t.TempDir()
	root, err := os.OpenRoot(top)
	if err != nil {
		t.Fatal(err)
	}
	defer root.Close()
	to := &localSalvage{Root: root}
	var synced []string
	err = errors.Join(to.MkdirAll("a/\xff", 0o700), to.Symlink("/", "link"), to.syncNames(".", func(dir *os.File) error {
		synced = append(synced, filepath.Clean(dir.Name()))
		return nil
	}))
	if want := []string{top, top + "/a", top + "/a/\xff"}; err != nil || !slices.Equal(synced, want) {
		t.Errorf("it synced %q, and not %q: %v", synced, want, err)
	}
}
