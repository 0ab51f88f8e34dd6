package rights

import (
	"bytes"
	"compress/flate"
	"context"
	"io"
	"io/fs"
	"maps"
	"slices"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/meta/kv/codec"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/meta/namespace/acl"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A State says how far a share has got.
type State uint8

// The states. They are stored.
const (
	Unfinished State = iota + 1
	Whole
	PartlyRemoved
)

func (s State) String() string { return [...]string{"", "unfinished", "whole", "partly removed"}[s] }

// A Share is what a directory's mark says of one user or group.
type Share struct {
	With  acl.Entry // its Perm is unused
	Write bool
	State State
}

// A mark is kept on a shared directory, so that the share can be told from other entries. It gives no right itself.
type mark struct {
	Share
	// keeper is the directory's owner, who needs an entry too, for the files that the other makes.
	keeper acl.Entry
	// hasKept says that the keeper may have been given one.
	hasKept bool
	// before has each inode, of those that were there, that differed from what it would have inherited or had an entry.
	before map[uint64]past
}

// A past is what a file's ACLs said before a share, of the one whom it names and of its keeper.
type past struct {
	access, defaults [2]standing
	plainDefaults    bool // it had a default ACL that named nobody
}

// inherited returns the past that a new entry of the directory counts as having.
func (p past) inherited(isDir bool) past {
	if p.access = p.defaults; !isDir {
		return past{access: p.access}
	}
	return p
}

func (m *mark) parties() [2]acl.Entry { return [2]acl.Entry{m.With, m.keeper} }

// gives returns the most that the share gives to someone.
func (m *mark) gives(who acl.Entry) uint16 {
	switch {
	case m.State == PartlyRemoved:
	case m.Write && (who == m.With || who == m.keeper):
		return read | write | execute
	case who == m.With:
		return read | execute
	}
	return 0
}

// The format is in internal/meta/FORMAT.md.
const (
	marksVersion = 1
	// mostRemembered bounds the memory for one mark's pasts.
	mostRemembered = 4 << 20
	standingBits   = 7
)

func bit(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}

func (p past) pack() uint64 {
	n := bit(p.plainDefaults)
	for _, s := range []standing{p.access[0], p.access[1], p.defaults[0], p.defaults[1]} {
		n = n<<standingBits | bit(s.listed)<<6 | uint64(s.rights<<3|s.effective)
	}
	return n
}

func unpack(n uint64) (p past) {
	for _, s := range []*standing{&p.defaults[1], &p.defaults[0], &p.access[1], &p.access[0]} {
		*s, n = standing{n&64 != 0, uint16(n >> 3 & 7), uint16(n & 7)}, n>>standingBits
	}
	p.plainDefaults = n != 0
	return p
}

func encodeMarks(marks []*mark) []byte {
	if len(marks) == 0 {
		return nil
	}
	var w codec.Writer
	for _, m := range marks {
		w = w.Uint(uint64(m.With.Tag)).Uint32(m.With.ID).Uint32(m.keeper.ID).Uint(uint64(m.State)<<2 | bit(m.hasKept)<<1 | bit(m.Write)).Uint(uint64(len(m.before)))
		last := uint64(0)
		for _, ino := range slices.Sorted(maps.Keys(m.before)) {
			w, last = w.Uint(ino-last).Uint(m.before[ino].pack()), ino
		}
	}
	value := bytes.NewBuffer([]byte{marksVersion})
	z, _ := flate.NewWriter(value, flate.DefaultCompression) // it fails only for another level
	_, _ = z.Write(w)                                        // and these only if the buffer does
	_ = z.Close()
	return value.Bytes()
}

var errBadMarks = wire.Errorf(wire.Invalid, "its list of shares is damaged, or is a later release's")

func decodeMarks(value []byte) (marks []*mark, err error) {
	if len(value) == 0 {
		return nil, nil
	}
	const mostBytes = 16 * mostRemembered
	plain, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(value[1:])), mostBytes))
	if err != nil || value[0] != marksVersion {
		return nil, errBadMarks
	}
	r := codec.Fields(plain)
	for r.More() {
		m := &mark{Share: Share{With: acl.Entry{Tag: acl.Tag(r.Uint32()), ID: r.Uint32()}}, keeper: acl.Entry{Tag: acl.User, ID: r.Uint32()}, before: map[uint64]past{}}
		flags, count := r.Uint32(), r.Uint()
		m.State, m.hasKept, m.Write = State(flags>>2), flags&2 != 0, flags&1 != 0
		if !m.With.Tag.Named() || m.State < Unfinished || m.State > PartlyRemoved || count > mostRemembered || len(marks) == acl.MaxEntries {
			return nil, errBadMarks
		}
		for ino := uint64(0); count > 0 && r.More(); count-- {
			ino += r.Uint()
			m.before[ino] = unpack(r.Uint())
		}
		if marks = append(marks, m); count > 0 {
			return nil, errBadMarks
		}
	}
	if r.Close("list of shares") != nil {
		return nil, errBadMarks
	}
	return marks, nil
}

func readMarks(ctx context.Context, dir *client.Entry) (marks []*mark, value []byte, err error) {
	if value, err = readXattr(ctx, dir, wire.SharesXattr); err != nil {
		return nil, nil, err
	}
	if marks, err = decodeMarks(value); err != nil {
		err = &fs.PathError{Op: "share", Path: dir.Path(), Err: err}
	}
	return marks, value, err
}

var errTooMuchPast = wire.Errorf(wire.TooLarge, "too many files here have entries of their own for that name, and removing the share could not tell them apart; "+
	"share a smaller tree, or use `twinfs setfacl -R`")

// updateMark replaces a directory's mark for someone. Both the old mark and the new one may be nil.
func updateMark(ctx context.Context, dir *client.Entry, with acl.Entry, update func(old *mark) *mark) error {
	dir, err := dir.Again(ctx)
	if err != nil {
		return err
	}
	_, err = untilUndisturbed(ctx, dir, func(ctx context.Context, dir *client.Entry) (bool, error) {
		marks, was, err := readMarks(ctx, dir)
		if err != nil {
			return false, err
		}
		old := markFor(marks, with)
		marks = slices.DeleteFunc(marks, func(m *mark) bool { return m == old })
		if m := update(old); m != nil {
			marks = append(marks, m)
		}
		value := encodeMarks(marks)
		switch {
		case len(value) > namespace.MaxXattrValue-64: // a change of state may take a few bytes more
			if old == nil {
				return false, errTooMuchPast
			}
		case len(value) == 0 && len(was) == 0:
			return false, nil
		}
		return true, dir.SwapXattr(ctx, wire.SharesXattr, was, value)
	})
	return err
}

func markFor(marks []*mark, with acl.Entry) *mark {
	if i := slices.IndexFunc(marks, func(m *mark) bool { return m.With == with }); i >= 0 {
		return marks[i]
	}
	return nil
}
