package gridsim

import (
	"bytes"
	"path"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/testing/gridsim/simdisk"
	"github.com/twinfs/twinfs/internal/testing/gridsim/simnet"
)

// judgeOf returns the canaries of some machines with empty disks, all at one site.
func judgeOf(t *testing.T, roles ...string) *canaries {
	c := &cluster{grid: &config.Grid{Sites: [2]string{"north", "south"}}}
	for _, role := range roles {
		m := &machine{Machine: &simnet.Machine{Site: "north"}, node: config.Node{Name: role, Role: role}, disk: simdisk.New()}
		must[any](t)(nil, m.disk.MkdirAll(dataDir, 0o700))
		syncDir(t, m.disk, "/")
		c.machines = append(c.machines, m)
	}
	return &canaries{run: &run{cluster: c}}
}

func syncDir(t *testing.T, disk *simdisk.Disk, dir string) {
	must[any](t)(nil, must[vfs.File](t)(disk.OpenDir(dir)).Sync())
}

func TestX4430APieceIsFoundInACompressedTable(t *testing.T) {
	check := func(err error) { t.Helper(); must[any](t)(nil, err) }
	memory := vfs.NewMem()
	options := &pebble.Options{FS: memory, FormatMajorVersion: pebble.FormatTableFormatV6}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	db := must[*pebble.DB](t)(pebble.Open(dataDir, options))
	k := &canary{}
	for i := range byte(8) {
		k.pieces = append(k.pieces, newPiece())
		check(db.Set([]byte{i}, slices.Concat(bytes.Repeat([]byte("attributes"), 50), k.pieces[i]), nil))
	}
	check(db.Flush())
	check(db.Close())

	c := judgeOf(t, config.RoleMeta)
	disk := c.machines[0].disk
	for _, name := range must[[]string](t)(memory.List(dataDir)) {
		if path.Ext(name) == ".sst" {
			check(vfs.CopyAcrossFS(memory, dataDir+"/"+name, disk, dataDir+"/"+name))
		}
	}
	if n := c.survey().holders(k, anyMachine); n != 0 {
		t.Errorf("%d machines have a table whose name is not synced", n)
	}
	syncDir(t, disk, dataDir)
	if n := c.survey().holders(k, anyMachine); n != 1 {
		t.Errorf("%d machines have every piece", n)
	}
}

// A fault is no excuse for the deletion of a last copy that came before it, though the sync came after.
func TestX4541ADeletionCountsFromWhenItIsWritten(t *testing.T) {
	check := func(err error) { t.Helper(); must[any](t)(nil, err) }
	const name = dataDir + "/copy"
	c, k := judgeOf(t, config.RoleStore, config.RoleStore), &canary{pieces: [][]byte{newPiece()}}
	for _, m := range c.machines {
		file := must[vfs.File](t)(m.disk.Create(name, vfs.WriteCategoryUnspecified))
		must[int](t)(file.Write(slices.Clone(k.pieces[0])))
		check(file.Sync())
		syncDir(t, m.disk, dataDir)
	}
	for i, want := range [][]string{{"north"}, nil} {
		check(c.machines[i].disk.Remove(name))
		if got := c.keptAt(c.survey(), c.undeleted(), k); !slices.Equal(got, want) {
			t.Errorf("after %d deletions that are not synced, it is kept at %v", i+1, got)
		}
	}
}
