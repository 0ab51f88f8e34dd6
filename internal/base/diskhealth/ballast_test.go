package diskhealth

import (
	"errors"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/base/durable"
	"github.com/twinfs/twinfs/internal/testing/faultfs"
)

func TestX3002AProgramThatTakesAllFreeRoomGetsNoneOfTheBallast(t *testing.T) {
	const size = 1 << 20
	var faults faultfs.Switch
	dir := t.TempDir()
	b := NewBallast(faultfs.Wrap(vfs.Default, dir, &faults), dir)
	if err := b.Take(size, true); err != nil {
		t.Fatal(err)
	}
	replace := func(bytes int) error {
		faults.Fill(vfs.Default, dir, 0)
		return durable.Replace(b.Backing(), filepath.Join(dir, "file"), make([]byte, bytes))
	}
	for range 10 {
		if err := replace(size / 4); err != nil || b.Held() != size*3/4 {
			t.Fatalf("a write gave %v, and left %d bytes of ballast", err, b.Held())
		}
	}
	if err := replace(size); !errors.Is(err, syscall.ENOSPC) || b.Held() != size*3/4 {
		t.Errorf("a write that cannot fit gave %v, and left %d bytes of ballast", err, b.Held())
	}
}
