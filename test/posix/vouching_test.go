package posix

import (
	"bytes"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/test/gridtest"
)

// Each file is saved unknown to its writer, and then loses its copy at Southmere. With both sites
// up, no close, msync or fsync of it may succeed until it has one again.
// It is not parallel, since other tests' children would close copies of its descriptors.
func TestF4EveryCloseAndSyncVouchesForWhatWasSavedEarlier(t *testing.T) {
	gridtest.Long(t)
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2")
	dir := twins{g.Mount(gridtest.North), g.Mount(gridtest.South)}.fresh(t)
	data := bytes.Repeat([]byte("results "), 128<<10)
	written := open(t, dir.join("written").here, os.O_RDWR|os.O_CREATE)
	write(t, written, string(data))
	shared := open(t, dir.join("shared").here, os.O_RDWR|os.O_CREATE)
	syncer := open(t, dir.join("shared").here, os.O_RDWR)
	write(t, shared, string(data))
	// These are made without a truncation through the descriptor, which is a save of its own.
	for _, name := range []string{"closed", "synced"} {
		must(t, os.WriteFile(dir.join(name).here, nil, 0o644))
		must(t, os.Truncate(dir.join(name).here, int64(len(data))))
	}
	store := func(name string) (*os.File, []byte) {
		f := open(t, dir.join(name).here, os.O_RDWR)
		memory := mapFile(t, f, len(data), unix.PROT_READ|unix.PROT_WRITE)
		copy(memory, data)
		return f, memory
	}
	closed, _ := store("closed")
	_, synced := store("synced")
	shell(t, "true") // the child closes its copies of the descriptors, and so saves

	// With room on only one store, Northgate cannot go on alone, so the grid stays two-site.
	must(t, os.WriteFile(g.Disk("northgate-store2")+"/capacity", []byte("1"), 0o644))
	stores := []string{"southmere-store1", "southmere-store2"}
	g.Wipe(stores...)
	g.WaitFor("the stores to be missed, with both sites up", func(r *status.Report) bool {
		down, full := 0, false
		for _, node := range r.Nodes {
			if node.State == status.Down {
				down++
			}
			full = full || node.Full
		}
		return down == len(stores) && full && r.Mode == status.TwoSite
	})

	for _, test := range []struct {
		call string
		do   func() error
	}{
		{"a close after write", written.Close},
		{"a close after stores through a mapping", closed.Close},
		{"msync", func() error { return unix.Msync(synced, unix.MS_SYNC) }},
		{"an fsync through another descriptor", syncer.Sync},
	} {
		t.Run(test.call, func(t *testing.T) {
			if test.do() == nil {
				t.Error("it succeeded in two-site mode, though Southmere has no copy and no store")
			}
		})
	}
}
