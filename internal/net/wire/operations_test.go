package wire

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// refsOutsideTheTable are the fields that name an inode, and are no Part, with the reason for each.
var refsOutsideTheTable = map[protoreflect.FullName]string{
	"twinfs.v1.EndHold.dir":     "it ends the lease that would cover the directory",
	"twinfs.v1.QuotaChange.dir": "the primary refuses it while a lease covers the directory",
}

// eachOperation gives a request of each kind, whose Refs are all set and distinct.
func eachOperation(t *testing.T, test func(t *testing.T, req *Request, refs map[protoreflect.FullName]*Ref)) {
	kinds := new(Request).ProtoReflect().Descriptor().Oneofs().ByName("op").Fields()
	for i := range kinds.Len() {
		req, refs := new(Request), map[protoreflect.FullName]*Ref{}
		op := req.ProtoReflect().Mutable(kinds.Get(i)).Message()
		for fields, j := op.Descriptor().Fields(), 0; j < fields.Len(); j++ {
			if f := fields.Get(j); !f.IsList() && f.Message() == new(Ref).ProtoReflect().Descriptor() {
				refs[f.FullName()] = &Ref{Ino: uint64(j + 1)}
				op.Set(f, protoreflect.ValueOfMessage(refs[f.FullName()].ProtoReflect()))
			}
		}
		t.Run(string(kinds.Get(i).Name()), func(t *testing.T) { test(t, req, refs) })
	}
}

func TestEveryOperationHasARowThatNamesAllItsInodes(t *testing.T) {
	eachOperation(t, func(t *testing.T, req *Request, refs map[protoreflect.FullName]*Ref) {
		if req.Class() == Malformed {
			t.Fatal("it has no row in operations.go")
		}
		parts := req.Refs()
		for field, ref := range refs {
			if listed := slices.Contains(parts[:], ref); listed == (refsOutsideTheTable[field] != "") {
				t.Errorf("%s is a Part: %v; its excuse is %q", field, listed, refsOutsideTheTable[field])
			}
		}
	})
}

func TestOnlyReadsAreCachedAndOnlyChangesWrite(t *testing.T) {
	eachOperation(t, func(t *testing.T, req *Request, _ map[protoreflect.FullName]*Ref) {
		e := req.Effects()
		if e.CachedAs != NotCached && (req.Class() != Read || e.Parts[0].Ref == nil) {
			t.Error("it is cached, but is no read of an inode")
		}
		for _, p := range e.Parts {
			if p.Does(WritesInode|WritesEntries|GivesName|TakesName) && req.Class() != Change {
				t.Error("it writes, but is no change")
			}
			if p.Does(GivesName|TakesName) && !(p.Does(ReadsName) && p.Does(WritesEntries)) {
				t.Error("it changes a name, but does not read that or write the directory")
			}
		}
	})
}

// Decoding never leaves an operation's message out, but a caller in this process may.
func TestAnEmptyOperationHasEffects(t *testing.T) {
	for _, req := range []*Request{nil, {}, {Op: new(Request_Lookup)}, {Op: new(Request_Open)}, {Op: new(Request_Save)}, {Op: new(Request_Rename)}} {
		if refs := req.Refs(); refs != [2]*Ref{} {
			t.Errorf("%v names %v", req, refs)
		}
	}
}
