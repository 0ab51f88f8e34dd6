package backup

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestX422AStateOfAnotherHistoryIsNoBackup(t *testing.T) {
	note := &wire.Position{Epoch: 2000, Seq: 20}
	first, promoted := &wire.Position{Epoch: 1, Seq: 1}, &wire.Position{Epoch: 2000, Seq: 11}
	for _, c := range []struct {
		name   string
		seq    uint64
		epochs []*wire.Position
		want   bool
	}{
		{"a longer history that was given up", 145, []*wire.Position{first}, false},
		{"a follower that is behind", 19, []*wire.Position{first, promoted}, false},
		{"one that has the note", 20, []*wire.Position{first, promoted}, true},
		{"one that has seen a failover since", 30, []*wire.Position{first, promoted, {Epoch: 2001, Seq: 25}}, true},
	} {
		head := &wire.StateHead{Seq: c.seq, Epochs: c.epochs}
		if got := reaches(head, note); got != c.want {
			t.Errorf("%s: reaches is %v", c.name, got)
		}
		if !reaches(head, nil) {
			t.Errorf("%s: refused, though no record was asked for", c.name)
		}
	}
}

func TestX644ABackupReplacesOnlyARegularFile(t *testing.T) {
	dir := t.TempDir()
	fifo, link := filepath.Join(dir, "fifo"), filepath.Join(dir, "link")
	if err := errors.Join(syscall.Mkfifo(fifo, 0o600), os.Symlink(fifo, link)); err != nil {
		t.Fatal(err)
	}
	for _, path := range []string{fifo, link, dir} {
		// It has no dialer, and must not come to need one.
		if _, err := Take(t.Context(), nil, config.Node{}, nil, path); err == nil || !strings.Contains(err.Error(), "not a regular file") {
			t.Errorf("%s: %v", path, err)
		}
	}
}
