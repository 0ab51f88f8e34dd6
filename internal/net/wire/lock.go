package wire

import "strings"

const (
	// WALIndexSuffix ends the name of the file that SQLite uses as shared memory in WAL mode.
	WALIndexSuffix = "-shm"
	// walIndexInUse is the byte of it that each process keeps locked while it has the file mapped. SQLite calls it UNIX_SHM_DMS.
	walIndexInUse = 128
)

// OpensWALIndex reports whether this is that lock, on a file of the given name. Machines share no memory, so only one may have it.
func (l *Lock) OpensWALIndex(name string) bool {
	return !l.GetFlock() && l.GetStart() == walIndexInUse && l.GetEnd() == walIndexInUse && strings.HasSuffix(name, WALIndexSuffix)
}
