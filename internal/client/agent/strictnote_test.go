package agent

import (
	"os"
	"path/filepath"
	"testing"
)

func TestX2231NothingIsWrittenBehindBesideAnEarlierMountsNote(t *testing.T) {
	m, path := Mount{Dir: "/mnt", owner: uint32(os.Geteuid())}, filepath.Join(t.TempDir(), "note")
	retractEarlier, err := m.writeNote(path)
	if err != nil || !m.hasNote(path) {
		t.Fatalf("the first mount left no note: %v", err)
	}
	retract, err := m.writeNote(path)
	if err == nil || retract() == nil {
		t.Errorf("the next may write behind, though an unmount would find that note: %v", err)
	}
	if err := retractEarlier(); err != nil || retract() != nil {
		t.Errorf("an empty note keeps it strict: %v, %v", err, retract())
	}
}
