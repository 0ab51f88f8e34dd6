package check

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"
	"strings"
)

// Gateways and the Go client's Put give a name a new file. A mount that had the old one open
// would go on writing to that, so these names are apart from those that are changed in place.
func isPutName(name string) bool { return strings.HasPrefix(name, "put/") }

// putStep is the step of a worker that replaces files whole. It reads through any client at
// its site, and reads what the other workers change in place too.
func (w *worker) putStep() {
	if failed := w.load.takeFailed(w); failed != nil {
		w.put(failed.Path, w.value(), w.size())
		return
	}
	switch dice := w.random.IntN(100); {
	case dice < 20:
		w.putNew()
	case dice < 55:
		w.load.noteFailure(w.put(w.contended("put", 6, false), w.value(), w.size()))
	case dice < 60 && w.Gateway != nil:
		w.countByETag("locks/etag-counter")
	case dice < 65:
		w.read(w.contended("over", 6, true), atOnce)
	case dice < 70:
		w.read(w.load.pickRecent(w.random), atOnce)
	default:
		w.neighbour(false).read(w.contended("put", 6, true), atOnce)
	}
}

// neighbour picks a client at the worker's site. Gateways do not say if a name that they
// failed to remove was looked up in a stale state, so they may be left out.
func (w *worker) neighbour(withFiles bool) caller {
	near := slices.DeleteFunc(slices.Clone(w.load.callers), func(k caller) bool { return k.Site != w.Site || withFiles && k.Files == nil })
	return near[w.random.IntN(len(near))]
}

func (w *worker) putNew() {
	size := w.size()
	if w.random.IntN(1000) == 0 {
		size = w.limit(blockBytes + w.random.IntN(32<<20)) // stores write most of such a file past the page cache
	}
	saved := w.put(w.newName(), w.value(), size)
	w.load.addRecent(saved.Path, w.random)
	if !saved.confirmed() {
		w.read(w.anchor(), atOnce)
		return
	}
	w.neighbour(false).mark(saved)
	if w.small = append(w.small, saved.Path); len(w.small) > keptFiles {
		w.read(w.small[0], atOnce)
		w.neighbour(true).removeFile(w.small[0])
		w.small = w.small[1:]
	}
}

func (k caller) put(name string, value uint64, size int) *Call {
	return k.do(Call{Op: Save, Path: name, Value: value, Size: size}, func(*Call) error {
		return k.Put(name, contents(value, size), false)
	})
}

// countByETag adds one to a number that every gateway changes, guarded only by its ETag.
func (k caller) countByETag(name string) {
	k.do(Call{Op: Count, Path: name}, func(c *Call) error {
		a, err := k.Get(name)
		var number [8]byte
		copy(number[:], a.Data)
		c.Value = binary.LittleEndian.Uint64(number[:]) + 1
		next := binary.LittleEndian.AppendUint64(nil, c.Value)
		if isAbsent(err) {
			err = k.Put(name, next, true)
		} else if err == nil {
			err = k.Gateway.Replace(name, next, a.ETag)
		}
		if c.Negative = errors.Is(err, fs.ErrExist); c.Negative {
			return nil
		}
		return err
	})
}
