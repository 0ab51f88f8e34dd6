package durable

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestContentsAreSyncedBeforeTheyGetTheNameAndTheNameAfter(t *testing.T) {
	path := filepath.Join(t.TempDir(), "membership")
	if err := WriteFile(path, []byte("old"), 0o600); err != nil {
		t.Fatal(err)
	}
	var syncs []string
	t.Cleanup(func() { syncFile = (*os.File).Sync })
	syncFile = func(f *os.File) error {
		synced, err := os.ReadFile(f.Name())
		if err != nil {
			synced = []byte("folder")
		}
		named, _ := os.ReadFile(path)
		syncs = append(syncs, string(synced)+" while "+string(named))
		return f.Sync()
	}
	if err := WriteFile(path, []byte("new"), 0o600); err != nil {
		t.Fatal(err)
	}
	if want := []string{"new while old", "folder while new"}; !slices.Equal(syncs, want) {
		t.Errorf("synced %q, want %q", syncs, want)
	}
}
