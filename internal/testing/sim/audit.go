package sim

import (
	"fmt"
	"slices"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// This file is the referee's comparison of the catalog with the stores' disks.

// eachBlob visits the blobs of the files whose saves have been confirmed, and that
// nobody has asked to remove.
func (r *referee) eachBlob(visit func(*catalog.Blob)) {
	for _, c := range r.world.clients {
		for _, ino := range c.files() {
			r.eachBlobOf(ino, visit)
		}
	}
}

func (r *referee) eachBlobOf(ino uint64, visit func(*catalog.Blob)) {
	if err := catalog.EachBlob(r.state, ino, func(b *catalog.Blob) bool { visit(b); return true }); err != nil {
		r.failf("the catalog cannot list inode %d: %v", ino, err)
	}
}

// readable returns how many stores really have a blob, whatever the catalog says.
func (r *referee) readable(b *catalog.Blob) (stores int) {
	for _, s := range r.world.stores {
		if s.has(b, 0) {
			stores++
		}
	}
	return stores
}

// auditBlob checks that a blob's bytes exist, and that none of its copies was deleted.
func (r *referee) auditBlob(b *catalog.Blob) {
	if r.forced {
		return
	}
	if b.Inline == 0 && r.readable(b) == 0 {
		r.failf("the bytes of blob %v are lost; the catalog has %+v", b.BlobName, b.Copies)
	}
	for _, c := range b.Copies {
		if r.deletions[[2]uint64{uint64(c.Store), c.Serial}] {
			r.failf("blob %v counts on %+v, which has been deleted", b.BlobName, c)
		}
	}
}

func (r *referee) deleted(s *store, d catalog.Dead) {
	r.deletions[[2]uint64{uint64(s.id), d.Serial}] = true
	r.eachBlobOf(d.Ino, func(b *catalog.Blob) {
		if b.BlobName == d.BlobName {
			r.auditBlob(b)
		}
	})
}

// redundant reports whether the grid has got over the last harm to a store, so that
// it must survive another.
func (r *referee) redundant() bool {
	for _, s := range r.world.stores {
		row, err := catalog.StoreByID(r.state, s.id)
		if err != nil || row.InDoubt() || slices.ContainsFunc(s.copies, func(c storedCopy) bool { return c.rotten }) ||
			s == r.harmed && s.life != row.Incarnation {
			return false
		}
	}
	redundant := true
	r.eachBlobInCatalog(func(b *catalog.Blob) { redundant = redundant && (b.Inline != 0 || r.counted(b) >= 2) })
	return redundant
}

// counted returns how many of the copies that the catalog counts on are really there.
func (r *referee) counted(b *catalog.Blob) (copies int) {
	for _, c := range b.Copies {
		if !c.Damaged && r.world.stores[c.Store-1].has(b, c.Serial) {
			copies++
		}
	}
	return copies
}

// eachBlobInCatalog is eachBlob with the files whose saves are not confirmed yet.
func (r *referee) eachBlobInCatalog(visit func(*catalog.Blob)) {
	r.eachBlob(visit)
	for _, c := range r.world.clients {
		if c.making != 0 {
			r.eachBlobOf(c.making, visit)
		}
	}
}

// underReplicated says how the stores differ from one sound copy of each blob at each site and
// nothing else. It is empty if they do not.
func (r *referee) underReplicated() (what string) {
	backlog, err := catalog.Backlog(r.state)
	if err != nil || !backlog.EqualVT(&wire.Backlog{}) {
		return fmt.Sprint("the catalog lists ", backlog, err)
	}
	used := map[[2]uint64]bool{}
	r.eachBlobInCatalog(func(b *catalog.Blob) {
		if r.counted(b) != 2 || b.Copies[0].Site == b.Copies[1].Site {
			what = fmt.Sprintf("blob %v is not sound at both sites: %+v", b.BlobName, b.Copies)
		}
		for _, c := range b.Copies {
			used[[2]uint64{uint64(c.Store), c.Serial}] = true
		}
	})
	for _, s := range r.world.stores {
		for _, c := range s.copies {
			if what == "" && !used[[2]uint64{uint64(s.id), c.serial}] {
				what = fmt.Sprintf("%s keeps %+v, which no file uses", s.name(), c)
			}
		}
	}
	return what
}

// Audit checks the whole catalog, and that every confirmed save still has its bytes.
func (w *World) Audit() {
	r := &w.referee
	if err := catalog.Check(r.state); err != nil {
		r.failf("the catalog is inconsistent: %v", err)
	}
	r.eachBlob(r.auditBlob)
	for _, c := range w.clients {
		for _, ino := range c.kept {
			if !hasBlob(r.state, ino) && !r.forced {
				r.failf("the save of inode %d is gone from the catalog", ino)
			}
		}
	}
}

func hasBlob(state kv.Reader, ino uint64) (found bool) {
	err := catalog.EachBlob(state, ino, func(*catalog.Blob) bool { found = true; return false })
	return found && err == nil
}

// Quiesce stops the clients, and expects every missing copy to be made and all that is dead
// to be deleted.
func (w *World) Quiesce() {
	w.quiet = true
	for end := w.now + 100*upkeepEvery; w.Err() == nil; w.Run(upkeepEvery) {
		what := w.referee.underReplicated()
		if what == "" {
			break
		}
		if w.now > end {
			w.referee.failf("repair did not finish: %s%s", what, w.describe())
		}
	}
	w.Audit()
}
