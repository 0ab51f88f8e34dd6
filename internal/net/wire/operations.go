package wire

import (
	"bytes"
	"reflect"
	"slices"
)

// This file is the one place that says what each kind of request reads and writes, and whether its answer may be cached.
// Clients go by it to decide which answered work a request could notice, and which callbacks it will cost them. Servers go
// by it to decide what may be cached. A request that reads more than its row says can get a stale answer with no error.
//
// What a change recalls from other clients is not taken from here: the primary goes by the keys that the change wrote.

// Class says who may answer a request, and how.
type Class int

const (
	// Malformed is a request with no operation that this version knows.
	Malformed Class = iota
	// Read may be answered by any server with a whole namespace.
	Read
	// Change is a transaction at the primary.
	Change
	// ForPrimary is for the primary, and may safely be repeated.
	ForPrimary
	// ForServer is for the very server that it is sent to.
	ForServer
)

// A Use is a set of the things that a request does with one inode, or with one name in a directory.
type Use uint8

// The uses. A change that writes something also recalls the callbacks on it.
const (
	ReadsInode    Use = 1 << iota // its attributes, or whether it exists
	ReadsEntries                  // all of them, if it is a directory
	ReadsName                     // whether the name is in use, and the inode that has it
	WritesInode                   // its attributes or contents
	WritesEntries                 // the directory's names or times
	GivesName                     // the name may be in use afterwards
	TakesName                     // the inode that has the name may lose it
)

// A Part is an inode that a request names, with a name in it if it is used as a directory.
type Part struct {
	Ref  *Ref
	Name []byte
	Use  Use
}

// Does reports whether the request uses the part in any of the given ways.
func (p Part) Does(anyOf Use) bool { return p.Use&anyOf != 0 }

// A Trait is a set of facts about a request.
type Trait uint16

// The traits.
const (
	// ReadsPath is a look-up of several names, which could lead anywhere, or a request about a whole tree.
	ReadsPath Trait = 1 << iota
	// OnlyLooks is a read that leaves its caller no way to change a file, as an open would.
	OnlyLooks
	// ByPath is a change that a program may have reached through symbolic links.
	ByPath
	// Writing is a step in writing bytes or making a file, whose failure a close reports.
	Writing
	// Housekeeping is a client's own change, which is in no order with those of its users.
	Housekeeping
	// Predictable is a request that a delegation's holder can answer, if it has all that the request reads.
	Predictable
	// AsksForLease is a change whose reply may come with a hold or a delegation.
	AsksForLease
	// TakesSpace is a change that a server refuses while its disk is nearly full.
	TakesSpace
	// WritesAccounts and WritesQuotas are changes that can undo another of their kind through different keys.
	WritesAccounts
	WritesQuotas
)

// A Question is what a cached answer is filed under, beside its caller, its first Part and its Detail.
type Question uint8

// The questions.
const (
	NotCached Question = iota
	AsksLookup
	AsksAttr
	AsksAccess
	AsksEntries
	AsksLink
	AsksOpen
	AsksExecute
	AsksXattr
	AsksXattrNames
	AsksSnapshots // a look-up of SnapshotsDir, which no listing answers
)

// maxCachedPath bounds the names of a look-up whose answer may be cached.
const maxCachedPath = 64

// Effects are what one request does.
type Effects struct {
	Parts  [2]Part
	Traits Trait
	// CachedAs and Detail tell the answer from others about the same inode.
	CachedAs Question
	Detail   []byte
	// Takes are the directories that the request asks to have to itself, which recalls every callback on them.
	Takes []*Ref
	// RangeLease is the number of the range lease that a change begins or uses.
	RangeLease uint64
}

// Is reports whether the request has any of the given traits.
func (e Effects) Is(anyOf Trait) bool { return e.Traits&anyOf != 0 }

var operations = tableOf(
	row(Read, lookupEffects),
	row(Read, func(o *Request_GetAttr) Effects {
		final := !o.GetAttr.GetSites() // where the copies are changes with no recall
		return on(o.GetAttr.GetFile(), ReadsInode|ReadsEntries, OnlyLooks|when(final, Predictable)).cachedAs(when(final, AsksAttr), nil)
	}),
	row(Read, func(o *Request_Access) Effects {
		mask := o.Access.GetMask()
		plain := o.Access.GetNewOwner() == nil && mask < 8
		return on(o.Access.GetFile(), ReadsInode, Predictable).cachedAs(when(plain, AsksAccess), accessMasks[mask%8:][:1])
	}),
	row(Read, func(o *Request_ReadDir) Effects {
		traits := OnlyLooks | when(!o.ReadDir.GetAttrs(), Predictable)
		return on(o.ReadDir.GetDir(), ReadsInode|ReadsEntries, traits).cachedAs(AsksEntries, o.ReadDir.GetAfter())
	}),
	row(Read, func(o *Request_ReadLink) Effects {
		return on(o.ReadLink.GetFile(), ReadsInode, Predictable).cachedAs(AsksLink, nil)
	}),
	row(Read, openEffects),
	row(Read, func(o *Request_GetXattr) Effects {
		if string(o.GetXattr.GetName()) == WriteBehindXattr { // it rests on the directories above
			return on(o.GetXattr.GetFile(), ReadsInode, OnlyLooks)
		}
		return on(o.GetXattr.GetFile(), ReadsInode, Predictable).cachedAs(AsksXattr, o.GetXattr.GetName())
	}),
	row(Read, func(o *Request_ListXattr) Effects {
		return on(o.ListXattr.GetFile(), ReadsInode, Predictable).cachedAs(AsksXattrNames, nil)
	}),
	row(Read, func(o *Request_TestLock) Effects { return on(o.TestLock.GetFile(), ReadsInode, 0) }),
	row(Read, func(o *Request_HistoryQuery) Effects { return on(o.HistoryQuery.GetDir(), ReadsInode|ReadsEntries, 0) }),
	// These three read only what has been committed: counts, the trash and earlier versions.
	row(Read, func(o *Request_QuotaQuery) Effects { return on(o.QuotaQuery.GetFile(), 0, 0) }),
	row(Read, func(o *Request_TrashQuery) Effects { return on(o.TrashQuery.GetDir(), 0, 0) }),
	row(Read, func(o *Request_OpenVersion) Effects { return on(o.OpenVersion.GetFile(), 0, 0) }),
	row(Read, func(o *Request_SnapshotQuery) Effects { return on(o.SnapshotQuery.GetDir(), 0, 0) }),
	row(Read, func(o *Request_SnapshotDiff) Effects { return on(o.SnapshotDiff.GetDir(), 0, ReadsPath) }),
	row(Read, func(o *Request_FreezeSurvey) Effects { return on(o.FreezeSurvey.GetDir(), ReadsInode, ReadsPath) }),
	row(Read, func(o *Request_FreezeQuery) Effects { return on(o.FreezeQuery.GetFile(), ReadsInode, OnlyLooks) }),
	row(Read, func(o *Request_AgeSurvey) Effects { return on(o.AgeSurvey.GetDir(), 0, 0) }),
	noFile[*Request_ListStores](Read, 0),
	noFile[*Request_AccountQuery](Read, 0),
	noFile[*Request_KeyQuery](Read, 0),
	noFile[*Request_MultipartQuery](Read, 0),

	row(Change, createEffects),
	row(Change, func(o *Request_Link) Effects {
		return Effects{Traits: ByPath | TakesSpace, Parts: [2]Part{
			{o.Link.GetDir(), o.Link.GetName(), ReadsName | GivesName | WritesEntries},
			{o.Link.GetFile(), nil, ReadsInode | WritesInode},
		}}
	}),
	row(Change, func(o *Request_Remove) Effects {
		return at(o.Remove.GetDir(), o.Remove.GetName(), ReadsName|TakesName|WritesEntries, ByPath|Predictable)
	}),
	row(Change, func(o *Request_Rename) Effects {
		return Effects{Traits: ByPath | when(o.Rename.GetAside() == nil, Predictable), Parts: [2]Part{
			{o.Rename.GetFromDir(), o.Rename.GetFromName(), ReadsName | TakesName | WritesEntries},
			{o.Rename.GetToDir(), o.Rename.GetToName(), ReadsName | TakesName | GivesName | WritesEntries},
		}}
	}),
	row(Change, func(o *Request_SetAttr) Effects {
		return on(o.SetAttr.GetFile(), ReadsInode|ReadsEntries|WritesInode, ByPath|Predictable)
	}),
	row(Change, func(o *Request_SetXattr) Effects {
		traits := ByPath | when(string(o.SetXattr.GetName()) != WriteBehindXattr, Predictable) | when(len(o.SetXattr.GetValue()) > 0, TakesSpace)
		return on(o.SetXattr.GetFile(), ReadsInode|ReadsEntries|WritesInode, traits)
	}),
	row(Change, saveEffects),
	row(Change, func(o *Request_TakeRanges) Effects {
		e := on(o.TakeRanges.GetFile(), ReadsInode, Writing) // a mapping's stores must come after answered attributes
		e.RangeLease = o.TakeRanges.GetLease().GetId()
		return e
	}),
	noFile[*Request_EndRangeLeases](Change, Writing),
	row(Change, func(o *Request_SetLock) Effects { return on(o.SetLock.GetFile(), 0, 0) }),
	row(Change, func(o *Request_Reserve) Effects {
		return at(o.Reserve.GetDir(), o.Reserve.GetName(), WritesEntries, Writing)
	}),
	row(Change, func(o *Request_TrashChange) Effects {
		return at(o.TrashChange.GetDir(), o.TrashChange.GetName(), ReadsName|GivesName|WritesEntries, ByPath)
	}),
	row(Change, func(o *Request_VersionChange) Effects {
		return on(o.VersionChange.GetFile(), ReadsInode|WritesInode, ByPath)
	}),
	row(Change, func(o *Request_SnapshotChange) Effects {
		creates := o.SnapshotChange.GetAction() == SnapshotChange_CREATE
		return on(o.SnapshotChange.GetDir(), ReadsInode, ByPath|WritesQuotas|when(creates, ReadsPath|TakesSpace))
	}),
	row(Change, func(o *Request_SnapshotRestore) Effects {
		return on(o.SnapshotRestore.GetDir(), ReadsInode|ReadsEntries|WritesInode|WritesEntries, ByPath|ReadsPath)
	}),
	row(Change, func(o *Request_FreezeChange) Effects {
		begins := o.FreezeChange.GetAction() == FreezeChange_BEGIN
		return on(o.FreezeChange.GetDir(), ReadsInode|WritesInode, ByPath|ReadsPath|WritesQuotas|when(begins, TakesSpace))
	}),
	row(Change, func(o *Request_Delegate) Effects {
		return Effects{Traits: Housekeeping | AsksForLease | TakesSpace, Takes: o.Delegate.GetDirs()}
	}),
	noFile[*Request_EndDelegation](Change, Housekeeping),
	noFile[*Request_EndHold](Change, Housekeeping),
	noFile[*Request_OpenSession](Change, 0),
	noFile[*Request_CloseSession](Change, Housekeeping),
	noFile[*Request_TakeInodes](Change, Housekeeping),
	noFile[*Request_AccountChange](Change, WritesAccounts),
	noFile[*Request_QuotaChange](Change, ByPath|WritesQuotas),
	noFile[*Request_KeyChange](Change, 0),
	noFile[*Request_AbortMultipart](Change, 0),

	noFile[*Request_KeepAlive](ForPrimary, 0),
	noFile[*Request_Upkeep](ForPrimary, 0),
	noFile[*Request_Switchover](ForPrimary, 0),
	noFile[*Request_ForceSingleSite](ForPrimary, 0),
	noFile[*Request_FinishUpgrade](ForPrimary, 0),
	noFile[*Request_AskHolder](ForPrimary, 0),
	noFile[*Request_NoteReads](ForPrimary, 0),
	noFile[*Request_GetStatus](ForServer, 0),
	noFile[*Request_AnswerHolder](ForServer, 0),
	noFile[*Request_WatchCommits](ForServer, 0),
	noFile[*Request_Promote](ForServer, 0),
)

var accessMasks = []byte{0, 1, 2, 3, 4, 5, 6, 7}

func lookupEffects(o *Request_Lookup) Effects {
	names, traits := o.Lookup.GetNames(), OnlyLooks|when(!o.Lookup.GetOpen(), Predictable)
	// No name has a zero byte, so a server refuses a path whose Detail could be mistaken for another's.
	hasZero := func(name []byte) bool { return bytes.IndexByte(name, 0) >= 0 }
	question := when(len(names) > 0 && len(names) <= maxCachedPath && !slices.ContainsFunc(names, hasZero), AsksLookup)
	switch {
	case slices.ContainsFunc(names, IsSnapshotsDir): // which no listing has
		return on(o.Lookup.GetDir(), 0, OnlyLooks|ReadsPath).cachedAs(when(len(names) == 1, AsksSnapshots), nil)
	case len(names) == 1:
		return at(o.Lookup.GetDir(), names[0], ReadsName, traits).cachedAs(question, names[0])
	case question == NotCached:
		return on(o.Lookup.GetDir(), 0, traits|ReadsPath)
	}
	return on(o.Lookup.GetDir(), 0, traits|ReadsPath).cachedAs(question, bytes.Join(names, []byte{0}))
}

func openEffects(o *Request_Open) Effects {
	op := o.Open
	fresh := !op.GetWrite() && op.GetHeld() == nil
	e := on(op.GetFile(), ReadsInode, when(fresh && op.GetRead() && !op.GetExecute(), Predictable))
	if fresh && op.GetFrom() == 0 && op.GetRead() != op.GetExecute() {
		e.CachedAs = when(op.GetRead(), AsksOpen) | when(op.GetExecute(), AsksExecute)
	}
	return e
}

func createEffects(o *Request_Create) Effects {
	op := o.Create
	e := at(op.GetDir(), op.GetName(), ReadsName|GivesName|WritesEntries, ByPath|TakesSpace|when(op.GetHold(), AsksForLease))
	e.Traits |= when(op.GetExclusive() && op.GetSave() == nil, Predictable)
	e.RangeLease = op.GetRangeLease()
	return e
}

func saveEffects(o *Request_Save) Effects {
	op := o.Save
	truncates := slices.ContainsFunc(op.GetEdits(), func(e *Edit) bool { return e.GetKind() == Edit_TRUNCATE })
	// A save that changes attributes is the one that commits those which were answered, so it must not wait for them.
	use := WritesInode | when(op.GetChange() == nil, ReadsInode)
	e := on(op.GetFile(), use, ByPath|when(!truncates, Writing)|when(len(op.GetUploads()) > 0, TakesSpace))
	e.RangeLease = op.GetLease().GetId()
	return e
}

func on(file *Ref, use Use, traits Trait) Effects { return at(file, nil, use, traits) }

func at(dir *Ref, name []byte, use Use, traits Trait) Effects {
	return Effects{Parts: [2]Part{{dir, name, use}}, Traits: traits}
}

func (e Effects) cachedAs(q Question, detail []byte) Effects {
	e.CachedAs, e.Detail = q, detail
	return e
}

func when[T Use | Trait | Question](condition bool, value T) T {
	if condition {
		return value
	}
	return 0
}

// An operation is a row of the table.
type operation struct {
	op      reflect.Type
	class   Class
	effects func(isRequest_Op) Effects
}

func row[Op isRequest_Op](class Class, effects func(Op) Effects) operation {
	return operation{reflect.TypeFor[Op](), class, func(op isRequest_Op) Effects { return effects(op.(Op)) }}
}

// noFile is the row of an operation that reads and writes no inode which a lease could cover.
func noFile[Op isRequest_Op](class Class, traits Trait) operation {
	return row(class, func(Op) Effects { return Effects{Traits: traits} })
}

func tableOf(rows ...operation) map[reflect.Type]operation {
	table := map[reflect.Type]operation{}
	for _, r := range rows {
		table[r.op] = r
	}
	return table
}

// A client asks for the rows of a save's requests again and again, so those are spared the map.
var (
	lookupRow = operations[reflect.TypeFor[*Request_Lookup]()]
	createRow = operations[reflect.TypeFor[*Request_Create]()]
)

func (r *Request) operation() operation {
	switch r.GetOp().(type) {
	case *Request_Lookup:
		return lookupRow
	case *Request_Create:
		return createRow
	}
	return operations[reflect.TypeOf(r.GetOp())]
}

// Class returns the request's class.
func (r *Request) Class() Class { return r.operation().class }

// Effects returns what the request does. One that is Malformed does nothing.
func (r *Request) Effects() Effects {
	op := r.operation()
	if op.effects == nil {
		return Effects{}
	}
	e := op.effects(r.Op)
	if e.Parts[0].Ref.GetSnapshot() != 0 || e.Parts[1].Ref.GetSnapshot() != 0 {
		return e.inSnapshot()
	}
	return e
}

// Refs returns the inodes that a request names. The second is nil but for a link or a rename.
func (r *Request) Refs() [2]*Ref {
	e := r.Effects()
	return [2]*Ref{e.Parts[0].Ref, e.Parts[1].Ref}
}
