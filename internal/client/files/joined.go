package files

import "github.com/twinfs/twinfs/internal/net/wire"

// A multipart upload and the file that a Join makes of it have one inode. A shared vnode follows its inode,
// so a flagged reader could go on in bytes that were never its file's:
//
//  1. A site is cut off with a Join in its journal that the other site never gets.
//  2. A program there opens the new file, flagged, and reads the start of it.
//  3. The cut heals, and the Join is cut from the journal. The inode is an unfinished upload again: its parts
//     in the order of their arrival, each with a trailer. It may then be joined again, from other parts.
//  4. The program reads on.
//
// Every other way to publish a file either makes the inode in the same record, or names contents that are already
// committed. So only a joined file needs more than its inode's number to identify it, and the time of the Join serves.
// To the reader, a file whose Join was cut has been removed: the reader goes on with the old base (see outlastsFile),
// and fails once another open or a lock has moved the vnode.

var errJoinWasCut = wire.Errorf(wire.Gone, "the end of the file's upload was never committed")

// CheckSameFile fails if attributes of the handle's inode are not those of the file that the handle opened.
func (h *reader) CheckSameFile(a *wire.Attr) error {
	if h.joined != 0 && a.GetJoined() != h.joined {
		return errJoinWasCut
	}
	return nil
}

func (h *reader) checkBaseIsSameFile() error {
	if h.joined == 0 {
		return nil
	}
	return h.CheckSameFile(h.Attr())
}
