package oracle

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

	"github.com/twinfs/twinfs/internal/testing/adapter"
)

// The steps of an operation at which its error arose, where that matters.
var (
	errWrite = errors.New("write")
	errSync  = errors.New("sync")
)

// A movement is what an operation does to the places of a runner's two files.
type movement int

const (
	stays movement = iota
	renames
	exchanges // their directories
	renews    // one's directory
	removes
)

// A debt is what one mount may have to report of a runner's files, though the fault is over. docs/posix.md
// has the rules: EIO for one fsync of a file whose bytes were dropped, and for what would publish it until then.
type debt struct {
	files    [2]bool // may have lost bytes
	dirs     [2]bool // may have lost a new name
	leftOpen bool    // a writer that failed is still open
}

// dropped is each mount's debt.
type dropped map[*adapter.Client]debt

// explains reports whether an operation's error is owed.
func (all dropped) explains(d *adapter.Client, m operation, err error) bool {
	owed := all[d]
	if owed.leftOpen && m.moves != stays && m.moves != removes && (errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EROFS)) {
		return true
	}
	switch {
	case !errors.Is(err, syscall.EIO):
		return false
	case m.moves == exchanges:
		return owed.dirs[0] || owed.dirs[1]
	case m.moves == renews:
		return owed.dirs[m.file]
	}
	return owed.files[m.file] && (errors.Is(err, errSync) && m.emptied == nil || m.moves == renames)
}

// follow takes in an operation's outcome.
func (all dropped) follow(d *adapter.Client, m operation, calm bool, err error) {
	i := m.file
	for mount, owed := range all {
		if err == nil {
			owed.move(m.moves, i)
			owed.files[i] = owed.files[i] && (mount != d || m.emptied == nil && !m.syncs)
		} else if !calm && !refused(err) {
			owed.mayMove(m.moves)
		}
		all[mount] = owed
	}
	if d.Kind == adapter.KindMount && (errors.Is(err, adapter.ErrAfterOpen) || errors.Is(err, errWrite) || errors.Is(err, errSync)) {
		owed := all[d]
		owed.files[i] = !calm // in a calm, it was the report
		if !calm {
			owed.dirs[i] = owed.dirs[i] || m.creates
			owed.leftOpen = owed.leftOpen || errors.Is(err, adapter.ErrAfterOpen) && errors.Is(err, errSync)
		}
		all[d] = owed
	}
}

// closed notes that no failed writer is open any more.
func (all dropped) closed() {
	for mount, owed := range all {
		owed.leftOpen = false
		all[mount] = owed
	}
}

func (o *debt) move(how movement, i int) {
	switch how {
	case renames:
		o.files[1-i], o.files[i] = o.files[i], false
	case exchanges:
		o.files, o.dirs = [2]bool{o.files[1], o.files[0]}, [2]bool{o.dirs[1], o.dirs[0]}
	case renews:
		o.files[i], o.dirs[i] = false, false
	case removes:
		o.files[i] = false
	}
}

// mayMove is move for an operation of unknown outcome.
func (o *debt) mayMove(how movement) {
	both := func(of [2]bool) [2]bool { return [2]bool{of[0] || of[1], of[0] || of[1]} }
	if how == renames || how == exchanges {
		o.files = both(o.files)
	}
	if how == exchanges {
		o.dirs = both(o.dirs)
	}
}

func TestDroppedBytesExcuseOnlyTheirOwnReport(t *testing.T) {
	mount, other, all := &adapter.Client{Kind: adapter.KindMount}, &adapter.Client{Kind: adapter.KindMount}, dropped{}
	atClose, atSync := fmt.Errorf("%w: %w", adapter.ErrAfterOpen, syscall.EIO), fmt.Errorf("%w: %w", errSync, syscall.EIO)
	expect := func(what string, want bool, d *adapter.Client, m operation, err error) {
		t.Helper()
		if all.explains(d, m, err) != want {
			t.Errorf("%s is excused: %v", what, !want)
		}
	}
	expect("an fsync before any loss", false, mount, operation{}, atSync)
	all.follow(mount, operation{}, false, atClose)
	expect("the next fsync", true, mount, operation{}, atSync)
	expect("a rename", true, mount, operation{moves: renames}, syscall.EIO)
	expect("a close", false, mount, operation{}, atClose)
	expect("another mount's fsync", false, other, operation{}, atSync)
	expect("the other file's fsync", false, mount, operation{file: 1}, atSync)
	all.follow(other, operation{moves: renames}, true, nil)
	expect("an fsync under its old name", false, mount, operation{}, atSync)
	expect("an fsync under its new name", true, mount, operation{file: 1}, atSync)
	all.follow(mount, operation{file: 1}, true, atSync)
	expect("a second fsync", false, mount, operation{file: 1}, atSync)
	all.follow(mount, operation{}, false, atClose)
	expect("an fsync after emptying it", false, mount, operation{emptied: emptying(0, false)}, atSync)
	all.follow(mount, operation{syncs: true}, true, nil)
	expect("an fsync after one that succeeded", false, mount, operation{}, atSync)
	expect("an exchange, with no name made", false, mount, operation{moves: exchanges}, syscall.EIO)
	all.follow(mount, operation{creates: true}, false, atClose)
	all.follow(other, operation{moves: removes}, true, nil)
	expect("an fsync of its successor", false, mount, operation{}, atSync)
	expect("an exchange of its directory", true, mount, operation{moves: exchanges}, syscall.EIO)
	all.follow(other, operation{moves: renews}, true, nil)
	expect("an exchange of a new directory", false, mount, operation{moves: exchanges}, syscall.EIO)
	all.follow(mount, operation{}, false, fmt.Errorf("%w: %w", adapter.ErrAfterOpen, atSync))
	expect("a rename beside a failed writer", true, mount, operation{moves: renames}, syscall.EROFS)
	all.closed()
	expect("a rename after its close", false, mount, operation{moves: renames}, syscall.EROFS)
}
