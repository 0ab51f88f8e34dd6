// Package gate says whether a grid has retired the older of the two protocols that this build speaks
// (wire.OldestProtocol). Until then, nodes and clients of the last release may be part of the grid, and
// any node may be put back on that release. So a format or a rule that the last release would
// misread is used only once the gate says that the old protocol is retired. A new grid begins so.
//
// The fact is kept in two forms. The file system's rules ask the keys, with Retired. Everything else
// asks its process's Latch.
//
// Invariants:
//   - Retirement is never undone. Voters and stores pass it on to one another, so one disk that has it
//     brings it back after a restore or a forced promotion.
//   - A node's Latch is set only after its disk has been marked so that the last release refuses the disk.
//   - A voter's Latch is set before the voter sees any message from a voter whose Latch was set.
//     So no record of a new format reaches an unmarked disk.
//   - The Latches of different processes are set at slightly different times. A receiver must therefore
//     understand a new message whatever its own Latch says.
//
// Why it is built this way:
//   - journal/130-retiring-a-protocol.md
package gate

import (
	"sync"
	"sync/atomic"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/kv/codec"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Retired reports whether the keys say that the old protocol is retired.
func Retired(r kv.Reader) bool {
	value, _ := r.Get(key)
	number := codec.NewReader(value)
	return number.Uint() > wire.OldestProtocol
}

// Record makes the keys say that the old protocol is retired.
func Record(tx kv.Txn) {
	if !Retired(tx) {
		tx.Put(Entry())
	}
}

// Entry returns what Record writes.
func Entry() (_, value []byte) { return key, codec.NewWriter(2).Uint(wire.NewestProtocol) }

var key = kv.ProtocolTable.Key()

// A Latch is what one process knows of the retirement. The zero value has heard of none.
// A Latch is safe for concurrent use.
type Latch struct {
	retired atomic.Bool

	mu       sync.Mutex
	markDisk func() error // nil in a client
}

// Retired reports whether the process has learned that the old protocol is retired.
func (l *Latch) Retired() bool { return l.retired.Load() }

// Oldest returns the oldest protocol that the process still speaks. Messages carry that number.
func (l *Latch) Oldest() uint32 {
	if l.Retired() {
		return wire.NewestProtocol
	}
	return wire.OldestProtocol
}

// Learn takes another process's Oldest. It may wait for the disk, and fails as Retire does.
func (l *Latch) Learn(oldest uint32) error {
	if oldest <= wire.OldestProtocol || l.Retired() {
		return nil
	}
	return l.Retire()
}

// Retire sets the Latch. It fails, and changes nothing, if the node's disk cannot be marked.
func (l *Latch) Retire() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.Retired() && l.markDisk != nil {
		if err := l.markDisk(); err != nil {
			return err
		}
	}
	l.retired.Store(true)
	return nil
}

// Attach ties the Latch to a node's disk, which may be marked already. If either the Latch or the disk
// knows of the retirement, both do afterwards.
func (l *Latch) Attach(marked bool, markDisk func() error) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.markDisk = markDisk
	if marked {
		l.retired.Store(true)
	} else if l.Retired() {
		return markDisk()
	}
	return nil
}
