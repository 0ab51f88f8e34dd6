package rights

import (
	"io/fs"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/twinfs/twinfs/internal/meta/namespace/acl"
)

var (
	ada, bob, carol = acl.Entry{Tag: acl.User, ID: 1}, acl.Entry{Tag: acl.User, ID: 2}, acl.Entry{Tag: acl.User, ID: 3}
	physics         = acl.Entry{Tag: acl.Group, ID: 9}
)

func randomACL(r *rand.Rand) acl.List {
	l := draft(acl.OfMode(r.Uint32N(0o1000)))
	for _, who := range []acl.Entry{ada, bob, carol, physics} {
		if r.IntN(3) == 0 {
			l.set(who, uint16(r.IntN(8)))
			l.set(maskEntry, uint16(r.IntN(8)))
		}
	}
	return acl.List(l)
}

// effect returns what each entry of a list lets its subject do.
func effect(l acl.List) map[acl.Entry]uint16 {
	rights := map[acl.Entry]uint16{}
	for _, e := range l {
		if isMasked(e) {
			e.Perm &= draft(l).mask()
		}
		rights[acl.Entry{Tag: e.Tag, ID: e.ID}] = e.Perm
	}
	delete(rights, maskEntry)
	return rights
}

func TestAShareOpensNothingElseAndItsRemovalLeavesWhatWasThere(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 3))
	for range 20000 {
		was, mode := acls{access: randomACL(r)}, pick(r, 0, fs.ModeDir)
		if mode.IsDir() && r.IntN(2) == 0 {
			was.defaults = randomACL(r)
		}
		writes := r.IntN(2) == 0
		s := &Sharing{Umask: 0o022, own: &mark{Share: Share{pick(r, bob, physics), writes, Whole}, keeper: ada, hasKept: writes}}
		p := s.own.pastBy(was, nil)
		settle := func(a acls) acls {
			a = s.settled(a, mode, ada, nil, unpack(p.pack()))
			for _, l := range []acl.List{a.access, a.defaults} {
				if _, err := acl.Parse(xattrOf(l)); err != nil {
					t.Fatalf("%v became %v: %v", was, a, err)
				}
			}
			return a
		}
		shared, want := settle(was), effect(was.access)
		if given := s.own.gives(s.own.With) & was.access[0].Perm; given != 0 {
			want[s.own.With] |= given
		}
		if !reflect.DeepEqual(effect(shared.access), want) || !reflect.DeepEqual(settle(shared), shared) {
			t.Fatalf("sharing %v as %v gave %v, and then %v", was, s.own.Share, shared, settle(shared))
		}
		s.own.State = PartlyRemoved
		left := settle(shared)
		if !reflect.DeepEqual(effect(left.access), effect(was.access)) || !reflect.DeepEqual(effect(left.defaults), effect(was.defaults)) ||
			!was.access.Extended() && !slices.Equal(left.access, was.access) {
			t.Fatalf("sharing %v as %v gave %v, and removing that left %v", was, s.own.Share, shared, left)
		}
	}
}

func TestMarksOfAMillionFilesFitAndComeBack(t *testing.T) {
	m := &mark{Share: Share{bob, true, Unfinished}, keeper: ada, hasKept: true, before: map[uint64]past{}}
	for n := range uint64(1e6) {
		m.before[7<<32+n] = past{access: [2]standing{{true, read, read}}}
	}
	marks := []*mark{m, {Share: Share{physics, false, Whole}, keeper: ada, before: map[uint64]past{5: {plainDefaults: true}}}}
	value := encodeMarks(marks)
	if back, err := decodeMarks(value); err != nil || len(value) > 32<<10 || !reflect.DeepEqual(back, marks) {
		t.Errorf("%d bytes, which may have come back otherwise: %v", len(value), err)
	}
}

func FuzzMarks(f *testing.F) {
	f.Add(encodeMarks([]*mark{{Share: Share{bob, true, Whole}, keeper: ada, before: map[uint64]past{5: {plainDefaults: true}}}}))
	f.Fuzz(func(t *testing.T, value []byte) {
		if marks, err := decodeMarks(value); err == nil {
			if again, err := decodeMarks(encodeMarks(marks)); err != nil || !reflect.DeepEqual(again, marks) {
				t.Errorf("%v came back as %v, %v", marks, again, err)
			}
		}
	})
}
