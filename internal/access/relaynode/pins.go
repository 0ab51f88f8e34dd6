package relaynode

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/twinfs/twinfs/internal/base/durable"
	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// pinnedTenths of the disk may be pinned, so that other readers always have some.
	pinnedTenths = 9
	userPins     = 256
	longestPath  = 4 << 10
	// mostListed bounds root's list of everyone's pins.
	mostListed = 1 << 20
	sweepEvery = time.Minute
)

// A pinboard has the users' pins, and holds them to their limits. A pin has a file, which is written when it begins and when it finishes.
type pinboard struct {
	shelf   *shelf
	dir     string
	limit   int64 // for one user
	longest time.Duration

	saving sync.Mutex // held from a change until its file is written. It comes before mu
	mu     sync.Mutex // it comes before shelf.mu
	users  map[uint32]*pinner
}

type pinner struct {
	pins  map[string]*pin // by path
	bytes int64
}

type pin struct {
	*wire.Pin
	keys map[entryKey]struct{}
}

// openPinboard takes up the pins that were made before. A limit of zero means a quarter of the shelf.
func openPinboard(s *shelf, limit int64, longest time.Duration) *pinboard {
	b := &pinboard{shelf: s, dir: s.fs.PathJoin(s.dir, "pins"), limit: cmp.Or(limit, s.size/4), longest: longest, users: map[uint32]*pinner{}}
	names, err := s.fs.List(b.dir)
	if !errors.Is(err, fs.ErrNotExist) {
		s.check(err)
	}
	for _, name := range names {
		name = s.fs.PathJoin(b.dir, name)
		file, err := durable.ReadFile(s.fs, name)
		if err == nil && !b.load(name, file) {
			s.log.Warn("a pin's file is damaged, so the pin is dropped", "file", name)
			err = s.fs.Remove(name)
		}
		s.check(err)
	}
	return b
}

func (b *pinboard) pathOf(p *wire.Pin) string {
	return b.shelf.fs.PathJoin(b.dir, fmt.Sprintf("%d-%x", p.Uid, sha256.Sum256(p.Path)))
}

func (p *pin) encode() []byte {
	head, _ := p.MarshalVT() // it has nothing that could fail
	file := protowire.AppendBytes(nil, head)
	for key := range p.keys {
		file = key.append(file)
	}
	return binary.BigEndian.AppendUint32(file, wire.Checksum(0, file))
}

func (b *pinboard) load(name string, file []byte) bool {
	end := len(file) - 4
	if end < 0 || wire.Checksum(0, file[:end]) != binary.BigEndian.Uint32(file[end:]) {
		return false
	}
	head, n := protowire.ConsumeBytes(file[:end])
	saved := new(wire.Pin)
	if n < 0 || (end-n)%keyBytes != 0 || saved.UnmarshalVT(head) != nil || name != b.pathOf(saved) {
		return false
	}
	saved.Run, saved.Bytes = 0, 0 // the blocks that a run had added are not all known, so it must begin again
	p := b.insert(saved)
	for key := range slices.Chunk(file[n:end], keyBytes) {
		b.attach(p, keyIn(key), math.MaxInt64)
	}
	return true
}

func (b *pinboard) insert(head *wire.Pin) *pin {
	if b.users[head.Uid] == nil {
		b.users[head.Uid] = &pinner{pins: map[string]*pin{}}
	}
	p := &pin{head, map[entryKey]struct{}{}}
	b.users[head.Uid].pins[string(head.Path)] = p
	return p
}

func (b *pinboard) attach(p *pin, key entryKey, most int64) bool {
	if _, has := p.keys[key]; has {
		return true
	} else if !b.shelf.pin(key, most) {
		return false
	}
	p.keys[key] = struct{}{}
	p.Bytes += uint64(b.shelf.cost(key))
	b.users[p.Uid].bytes += b.shelf.cost(key)
	return true
}

func (b *pinboard) detach(p *pin) {
	for key := range p.keys {
		b.shelf.unpin(key)
	}
	user := b.users[p.Uid]
	user.bytes -= int64(p.Bytes)
	if delete(user.pins, string(p.Path)); len(user.pins) == 0 {
		delete(b.users, p.Uid)
	}
}

func (b *pinboard) of(uid uint32) map[string]*pin { return cmp.Or(b.users[uid], new(pinner)).pins }

func (b *pinboard) running(asked *wire.Pin) (*pin, error) {
	if p := b.of(asked.Uid)[string(asked.Path)]; p != nil && p.Run == asked.Run && p.Run != 0 {
		return p, nil
	}
	return nil, wire.Errorf(wire.Invalid, "the pin has run out, or been released or replaced, or the relay has restarted; run the command again")
}

// begin replaces a user's pin of a path by an empty one. The old one's blocks stay, as the last to be evicted.
func (b *pinboard) begin(asked *wire.Pin, keep time.Duration) ([]*wire.Pin, error) {
	if keep <= 0 || keep > b.longest {
		return nil, wire.Errorf(wire.Invalid, "a pin may last for at most %s; give a shorter --keep", human.Duration(b.longest))
	} else if len(asked.Path) == 0 || len(asked.Path) > longestPath || asked.Run == 0 {
		return nil, wire.Errorf(wire.Invalid, "a pin needs a run, and a path of at most %d bytes", longestPath)
	}
	return b.save(func() (*pin, error) {
		if old := b.of(asked.Uid)[string(asked.Path)]; old != nil {
			b.detach(old)
		} else if len(b.of(asked.Uid)) >= userPins {
			return nil, wire.Errorf(wire.OverQuota, "a user may have %d pins; release some, or pin the directory above them", userPins)
		}
		return b.insert(&wire.Pin{Uid: asked.Uid, Path: asked.Path, Run: asked.Run, Until: time.Now().Add(keep).UnixNano()}), nil
	})
}

// add charges a block to a pin. The caller is to put it on the shelf.
func (b *pinboard) add(asked *wire.Pin, key entryKey) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	p, err := b.running(asked)
	if err != nil {
		return err
	}
	if _, has := p.keys[key]; !has && b.users[p.Uid].bytes+b.shelf.cost(key) > b.limit {
		return wire.Errorf(wire.OverQuota, "your pins may take %s on this relay, and only what fitted is pinned; see `twinfs warm --list`, and release some", human.Bytes(b.limit))
	} else if !b.attach(p, key, b.shelf.size/10*pinnedTenths) {
		return wire.Errorf(wire.NoSpace, "the relay's room for pins is full, and only what fitted is pinned; release some, or ask the centre's administrator")
	}
	return nil
}

func (b *pinboard) finish(asked *wire.Pin) ([]*wire.Pin, error) {
	return b.save(func() (*pin, error) {
		p, err := b.running(asked)
		if err == nil {
			p.Finished, p.Run = asked.Finished, 0
		}
		return p, err
	})
}

// save makes a change to one pin, and writes its file.
func (b *pinboard) save(change func() (*pin, error)) ([]*wire.Pin, error) {
	b.saving.Lock()
	defer b.saving.Unlock()
	b.mu.Lock()
	p, err := change()
	if err != nil {
		b.mu.Unlock()
		return nil, err
	}
	head, file := p.CloneVT(), p.encode()
	b.mu.Unlock()
	return []*wire.Pin{head}, b.onDisk(func() error {
		return cmp.Or(durable.MkdirAllOn(b.shelf.fs, b.dir, 0o700), durable.Replace(b.shelf.fs, b.pathOf(head), file))
	})
}

// onDisk gives a failure of the disk a kind that the client will not take for the relay's absence, or for one file's.
func (b *pinboard) onDisk(work func() error) error {
	err := b.shelf.patiently(work)
	if b.shelf.check(err); err != nil {
		return wire.Errorf(wire.Internal, "the relay's disk has failed (%v); tell the centre's administrator", err)
	}
	return nil
}

// seenBy returns, in order, a user's pins or, for root, everyone's. The caller holds b.mu.
func (b *pinboard) seenBy(uid uint32) (pins []*pin) {
	for owner, user := range b.users {
		if owner == uid || uid == 0 {
			pins = slices.AppendSeq(pins, maps.Values(user.pins))
		}
	}
	slices.SortFunc(pins, func(a, b *pin) int { return cmp.Or(cmp.Compare(a.Uid, b.Uid), bytes.Compare(a.Path, b.Path)) })
	return pins
}

func (b *pinboard) list(uid uint32) (heads []*wire.Pin) {
	b.mu.Lock()
	defer b.mu.Unlock()
	room, pins := mostListed, b.seenBy(uid)
	slices.SortStableFunc(pins, func(a, b *pin) int { return cmp.Compare(b.Bytes, a.Bytes) }) // the largest matter most
	for _, p := range pins {
		if room -= p.SizeVT(); room >= 0 {
			heads = append(heads, p.CloneVT())
		}
	}
	return heads
}

// release ends those of the pins that a user can see which match.
func (b *pinboard) release(uid uint32, matches func(*wire.Pin) bool) (ended []*wire.Pin, err error) {
	b.saving.Lock()
	defer b.saving.Unlock()
	b.mu.Lock()
	for _, p := range b.seenBy(uid) {
		if matches(p.Pin) {
			b.detach(p)
			ended = append(ended, p.Pin)
		}
	}
	b.mu.Unlock()
	for _, p := range ended {
		err = cmp.Or(err, b.onDisk(func() error {
			if err := b.shelf.fs.Remove(b.pathOf(p)); !errors.Is(err, fs.ErrNotExist) {
				return cmp.Or(err, durable.SyncDirVia(b.shelf.fs.OpenDir, b.dir))
			}
			return nil
		}))
	}
	return ended, err
}

func (b *pinboard) expire() {
	now := time.Now().UnixNano()
	_, _ = b.release(0, func(p *wire.Pin) bool { return p.Until <= now }) // a file that stays is of a pin that has run out
}

// sweep ends pins as they run out, until ctx ends.
func (b *pinboard) sweep(ctx context.Context) {
	for ; ctx.Err() == nil; wait.Sleep(ctx, sweepEvery) {
		b.expire()
		b.shelf.trim() // the shelf may have been made smaller
	}
}
