package wire

import "github.com/cespare/xxhash/v2"

// MaxWatchedEntries is how large a directory may be when a client begins to watch its names.
const MaxWatchedEntries = 1 << 17

// NameSubject covers one name's being free. It has no callbacks of its own, and borrows a number that no inode has.
func NameSubject(dir uint64, name []byte) Subject {
	const beyondInodes = 0xf << 60
	return WritersSubject(xxhash.Sum64(name)+dir) | beyondInodes
}

// WatchSubject covers all that a directory's InodeSubject and EntriesSubject do, except against its holder's own tracked
// changes. Only the primary's admission of a change grants it. It borrows the kind of WritersSubject, which no directory has.
func WatchSubject(dir uint64) Subject { return WritersSubject(dir) }

// Watch returns the WatchSubject that would cover s, if s could be a directory's InodeSubject or EntriesSubject.
func (s Subject) Watch() (_ Subject, ok bool) {
	return WatchSubject(uint64(s >> kindBits)), s&(1<<kindBits-1) <= entriesSubject && !s.IsAccount()
}

// IsTracked reports whether a change alters no name but those of its Parts, and no inode but those that
// its Parts name or lead to. A client can then keep its watches right by itself.
func (r *Request) IsTracked() bool {
	switch op := r.GetOp().(type) {
	case *Request_Create:
		return r.Delegated == nil && len(op.Create.GetMultipart()) == 0 && op.Create.GetRestores() == nil
	case *Request_Remove, *Request_SetAttr, *Request_SetXattr, *Request_Save:
		return r.Delegated == nil
	case *Request_Link:
		return r.Delegated == nil && op.Link.GetJoin() == nil
	case *Request_Rename:
		return r.Delegated == nil && op.Rename.GetAside() == nil
	}
	return false
}

// Tracks reports whether the request's client accounts by itself for the request's change to a subject. A
// directory that loses or changes its name is not among the Refs, and its client may not know which it is.
func (r *Request) Tracks(s Subject) bool {
	if r.GetTakeRanges() != nil { // it changes only what other clients are told
		return true
	}
	if !r.IsTracked() || s.IsEntries() {
		return r.IsTracked()
	}
	refs := r.Refs()
	return s == InodeSubject(refs[0].GetIno()) || s == InodeSubject(refs[1].GetIno())
}
