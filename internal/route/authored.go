package route

import (
	"hash/maphash"
	"sync"
	"syscall"

	"github.com/twinfs/twinfs/internal/wire"
)

const (
	maxAuthoredNames = 1 << 20
	maxAuthoredDirs  = 1 << 14
)

// authored knows every name that this client has tried to give in the directories
// that it made. Where a server says that nobody else has given any, all other names
// are free. Knowing too many names is harmless, so it keeps only their hashes, and
// never takes one out.
type authored struct {
	mu    sync.Mutex
	dirs  map[uint64]map[uint64]struct{}
	names int
}

var nameSeed = maphash.MakeSeed()

// note must see each change before it is sent.
func (a *authored) note(req *wire.Request) {
	dir, name := req.Names()
	if dir == nil {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.names >= maxAuthoredNames || len(a.dirs) >= maxAuthoredDirs || a.dirs == nil {
		a.dirs, a.names = map[uint64]map[uint64]struct{}{}, 0
	}
	if names := a.dirs[dir.Ino]; names != nil {
		names[maphash.Bytes(nameSeed, name)] = struct{}{}
		a.names++
	}
	if create := req.GetCreate(); create.GetMode()&syscall.S_IFMT == syscall.S_IFDIR {
		a.dirs[create.Ino] = map[uint64]struct{}{}
	}
}

// lacks reports whether this client made dir and has surely not given the name there.
func (a *authored) lacks(dir uint64, name []byte) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	names := a.dirs[dir]
	_, given := names[maphash.Bytes(nameSeed, name)]
	// A name that is too long is not absent, but an error.
	return names != nil && !given && len(name) <= wire.MaxName && string(name) != "." && string(name) != ".."
}
