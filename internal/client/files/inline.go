package files

import (
	"slices"

	"github.com/twinfs/twinfs/internal/client/files/unsaved"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// middlingLimit gives saveplan.Facts.MiddlingLimit. At the far site the stores are as quick, and a crowd waits for work and not for trips.
func (s *save) middlingLimit() int64 {
	e := s.vnode.engine
	limit := e.router.MiddlingLimit()
	if limit == 0 || soleWrite(s.edits) < 0 || !e.pace.IsPrompt(e.clock.Now()) || e.crowd.Crowded() || e.router.IsAtFarSite() {
		return 0
	}
	return limit
}

// soleWrite returns the place of the only edit that has bytes, if that is a plain write from the start of its upload, or else -1.
func soleWrite(edits []*wire.Edit) int {
	hasBytes := func(e *wire.Edit) bool { return e.Kind == wire.Edit_WRITE || e.Kind == wire.Edit_APPEND }
	at := slices.IndexFunc(edits, hasBytes)
	if at < 0 || edits[at].Kind != wire.Edit_WRITE || edits[at].Over != nil || edits[at].BlobOffset != 0 || slices.ContainsFunc(edits[at+1:], hasBytes) {
		return -1
	}
	return at
}

// cutInline divides an inline upload that is too long for one blob, and its soleWrite. The first part keeps
// the upload's name, so a straggling copy of the request cannot be made beside a later round's.
func cutInline(save *wire.Save, session *metaclient.Session) error {
	if len(save.Uploads) != 1 || len(save.Uploads[0].Inline) <= catalog.MaxInline {
		return nil
	}
	whole, at := save.Uploads[0], soleWrite(save.Edits)
	var uploads []*wire.Upload
	var writes []*wire.Edit
	for part := range slices.Chunk(whole.Inline[:save.Edits[at].Length], catalog.MaxInline) {
		i, size, id := len(uploads), uint64(len(part)), whole.Id
		if i > 0 {
			id = session.NewBlob()
		}
		uploads = append(uploads, &wire.Upload{Id: id, Size: size, Checksum: wire.Checksum(0, part), Inline: part})
		writes = append(writes, &wire.Edit{Kind: wire.Edit_WRITE, Offset: save.Edits[at].Offset + uint64(i)*catalog.MaxInline, Length: size, Upload: uint32(i)})
	}
	save.Uploads, save.Edits = uploads, slices.Concat(save.Edits[:at], writes, save.Edits[at+1:])
	// Checked last, so that the parts' new checksums cannot vouch for bytes that have changed since they were written.
	if wire.Checksum(0, whole.Inline) != whole.Checksum {
		return unsaved.ErrRotten
	}
	return nil
}
