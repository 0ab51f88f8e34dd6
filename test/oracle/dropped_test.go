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
	exchanges
	removes
)

// dropped is which of a runner's files each mount may have dropped bytes of. As docs/posix.md says, that
// mount then owes EIO to one fsync of the file, and to its renames until then, though the fault is over.
type dropped map[*adapter.Client][2]bool

// explains reports whether an operation's error is owed.
func (all dropped) explains(d *adapter.Client, m operation, err error) bool {
	return all[d][m.file] && errors.Is(err, syscall.EIO) && (errors.Is(err, errSync) || m.moves == renames)
}

// follow takes in an operation's outcome.
func (all dropped) follow(d *adapter.Client, m operation, calm bool, err error) {
	i := m.file
	for mount, files := range all {
		switch {
		case err != nil && !refused(err) && (m.moves == renames || m.moves == exchanges):
			files[0], files[1] = files[0] || files[1], files[0] || files[1] // it may have happened
		case err != nil:
		case m.moves == renames:
			files[1-i], files[i] = files[i], false
		case m.moves == exchanges:
			files[0], files[1] = files[1], files[0]
		case m.moves == removes:
			files[i] = false
		}
		all[mount] = files
	}
	if d.Kind == adapter.KindMount && (errors.Is(err, adapter.ErrAfterOpen) || errors.Is(err, errWrite) || errors.Is(err, errSync)) {
		files := all[d]
		files[i] = !calm // in a calm, it was the report
		all[d] = files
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
	all.follow(other, operation{moves: removes}, true, nil)
	expect("an fsync of its successor", false, mount, operation{}, atSync)
}
