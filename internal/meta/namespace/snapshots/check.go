package snapshots

import (
	"fmt"
	"slices"

	"github.com/twinfs/twinfs/internal/meta/kv"
)

// Check reports every way in which the tables break this package's invariants, and visits each image and freeze that can be read.
func Check(r kv.Reader, visit func(*Image), visitFreeze func(*Snapshot), report func(fault string)) {
	require := func(ok bool, format string, args ...any) bool {
		if !ok {
			report(fmt.Sprintf(format, args...))
		}
		return ok
	}
	has := func(key []byte) bool { _, ok := r.Get(key); return ok }
	each := func(table kv.Prefix, check func(key, value []byte)) {
		r.Scan(table.Key(), kv.PrefixEnd(table.Key()), func(key, value []byte) bool { check(key, value); return true })
	}
	freezes := map[uint32]uint64{}
	each(kv.SnapshotTable, func(key, value []byte) {
		s, err := decodeSnapshot(key, value)
		if err == nil && IsFreeze(s.Project) {
			freezes[s.By]++
			visitFreeze(s)
		}
		named, _ := firstNumber(r, nameKey(s.Project, s.Name))
		project, _ := firstNumber(r, kv.SnapshotOwnerTable.Key(s.Number))
		newest, _ := Newest(r, s.Project)
		last, _ := Last(r)
		require(err == nil && named == s.Number && project == s.Project && s.Number <= min(newest, last),
			"the records of snapshot %d of project %d disagree", s.Number, s.Project)
	})
	require(AnyFreeze(r) == (len(freezes) > 0), "%d users have immutable trees, and the mark of that disagrees", len(freezes))
	each(kv.FreezeTable, func(key, _ []byte) {
		if uid := uint32(numberIn(key, 0)); len(key) > kv.PrefixLen {
			count, _ := firstNumber(r, key)
			require(count == freezes[uid], "user %d counts %d immutable trees, and has %d", uid, count, freezes[uid])
			delete(freezes, uid)
		}
	})
	require(len(freezes) == 0, "%d users have immutable trees, and count none", len(freezes))
	each(kv.ImageTable, func(key, value []byte) {
		if image, err := decodeImage(key, value); require(err == nil, "%v", err) {
			unlisted := func(k Keeper) bool { return !has(indexKey(k, image.Key)) }
			require(len(image.Keepers) > 0 && !slices.ContainsFunc(image.Keepers, unlisted), "an image of %q is not in the index", image.Key)
			visit(image)
		}
	})
	sweeping, indexed := map[uint64]bool{}, map[uint64]uint64{}
	Sweeps(r, func(s Sweep) bool { sweeping[s.project] = true; return true })
	each(kv.ImageIndexTable, func(key, value []byte) {
		if e, err := decodeIndexed(key, value); require(err == nil, "%v", err) {
			indexed[e.Project]++
			require(has(keyIn(kv.ImageTable, e.Key, e.Until)), "the index has an image of %q that does not exist", e.Key)
			require(sweeping[e.Project] || e.isNeeded(r), "an image of %q is kept for no snapshot", e.Key)
		}
	})
	each(kv.ImageCountTable, func(key, _ []byte) {
		project := numberIn(key, 0)
		count, _ := Images(r, project)
		require(count == indexed[project], "project %d counts %d images, and has %d", project, count, indexed[project])
		delete(indexed, project)
	})
	require(len(indexed) == 0, "%d projects have images, and count none", len(indexed))
	each(kv.BirthTable, func(key, _ []byte) {
		require(len(key) > kv.PrefixLen+8 && has(append(kv.ImageTable.Key(), key[kv.PrefixLen:len(key)-8]...)), "the note %q has outlived its image", key)
	})
}
