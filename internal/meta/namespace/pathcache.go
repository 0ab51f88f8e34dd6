package namespace

import (
	"slices"
	"strings"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	pathCacheDepth = 2048 // a deeper directory counts as lost
	cachedPath     = 4096 // a longer path loses its beginning
	lostPath       = "?"
)

// A pathCache says where directories are, or were when they were deleted, and whether
// the caller could walk there. It serves one request, and bounds the work of a page.
type pathCache struct {
	c     *call
	below uint64
	// belowPath, unless it is empty, has removed directories of that path count as below.
	belowPath string
	known     map[uint64]location
	work      int
}

type location struct {
	dir       *inode // nil if it is gone
	path      string
	inside    bool // it is the pathCache's directory, or below it
	reachable bool // the caller may search every directory above it
}

func (c *call) newPathCache(below uint64) *pathCache {
	return &pathCache{c: c, below: below, known: map[uint64]location{}}
}

// includeNamesakes is for a directory that may have been removed, and made again.
func (a *pathCache) includeNamesakes() {
	if path := a.find(a.below).path; !strings.HasPrefix(path, lostPath) {
		a.belowPath = path
	}
	a.work = 0 // or a deep directory would fill every page before its first item
}

// standsInFor reports whether the pathCache's directory, and each above it, has the owner of the removed one
// of its path and lets in nobody new. Otherwise a restore by that path could hand a file to whoever made it.
func (a *pathCache) standsInFor(was *inode) bool {
	is := a.known[a.below].dir
	for ; is != nil && was != nil && is.ino != was.ino; is, was = a.known[is.parent].dir, a.known[was.parent].dir {
		if is.uid != was.uid || is.gid != was.gid || is.mode&^was.mode&0o777 != 0 || !slices.Equal(is.access, was.access) {
			return false
		}
	}
	return is != nil && was != nil
}

// spent counts one more item for a page, and reports whether the page is full.
func (a *pathCache) spent() bool {
	a.work++
	return a.work > MaxPage
}

func (a *pathCache) find(ino uint64) location { return a.climb(ino, pathCacheDepth) }

func (a *pathCache) climb(ino uint64, depth int) location {
	at, ok := a.known[ino]
	if ok {
		return at
	}
	a.work++
	switch dir, err := loadInode(a.c.r, ino); {
	case err != nil || depth == 0: // nothing is left to show who could have come here
		at = location{path: lostPath, inside: a.below == wire.RootIno, reachable: a.c.who.Root()}
	case ino == wire.RootIno:
		at = location{dir: dir, path: "/", inside: ino == a.below, reachable: true}
	default:
		above := a.climb(dir.parent, depth-1)
		path := above.join(dir.name)
		at = location{
			dir: dir, path: path, inside: above.inside || ino == a.below || path == a.belowPath && a.standsInFor(dir),
			reachable: above.reachable && (above.dir == nil || a.c.permits(above.dir, mayExec)),
		}
	}
	a.known[ino] = at
	return at
}

func (at location) join(name []byte) string {
	if len(at.path)+len(name) >= cachedPath {
		return lostPath + "/" + string(name)
	}
	return strings.TrimSuffix(at.path, "/") + "/" + string(name)
}

// PathOf returns the path of a name below an inode, or with no name, one of the inode's own. It checks
// no rights. What cannot be found is "?", and the inode zero has no path.
func PathOf(r kv.Reader, ino uint64, below string) string {
	if ino == 0 {
		return ""
	}
	at := (&call{r: r}).newPathCache(wire.RootIno).find(ino)
	if below == "" {
		return at.path
	}
	return at.join([]byte(below))
}
