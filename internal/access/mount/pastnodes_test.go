package mount

import (
	"syscall"
	"testing"

	"github.com/twinfs/twinfs/internal/client/history"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestX1381APastFileDoesNotKeepTheSizeOfASaveThatWasCut(t *testing.T) {
	var table pastTable
	for _, size := range []uint64{11, 25} { // the lost save's, and that of the one which got its number
		attr := &wire.Attr{Ino: 7, Mode: syscall.S_IFREG, Generation: 2, Size: size}
		n := table.remember("log", &pastNode{parent: 1, found: found{File: history.File{Attr: attr}}})
		if n.Attr.Size != size {
			t.Errorf("a look-up that found %d bytes shows %d", size, n.Attr.Size)
		}
	}
}
