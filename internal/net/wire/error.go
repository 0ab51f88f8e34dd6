package wire

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"syscall"
)

// Kind classifies an error. A Kind is itself an error, so callers test for one
// with errors.Is(err, wire.NotFound). The numbers cross the network: add new
// kinds at the end.
type Kind uint32

// The kinds of error.
const (
	Internal Kind = iota
	Invalid
	NotFound
	Exists
	NotDirectory
	IsDirectory
	NotEmpty
	NameTooLong
	TooManyLinks
	SymlinkLoop
	AccessDenied // the mode or ACL forbids it
	NotPermitted // only the owner or root may
	NoAttribute
	TooLarge
	NotSupported
	Locked
	NoSpace
	OverQuota
	ReadOnly    // no lease holder can be reached, and nothing was changed
	Unknown     // a change may or may not have happened
	Unreachable // the newest generation, or any server, is out of reach
	Damaged
	Gone           // the inode no longer exists
	StaleRefused   // the answer might be old, and the caller refuses those
	Unauthorized   // the credential, grant or receipt is not good for this
	OverLimit      // the caller has used more of a server than it may
	Interrupted    // the caller gave up
	SessionExpired // the session has ended, and its locks with it
	WrongServer    // this server cannot answer now and changed nothing; try another
	Deposed        // the primary lost its lease with the change in flight; send it again
	NeedsCopy      // an upload's receipts do not cover what the mode requires
	NeedsRepair    // the generation that a save builds on is short of a copy
	OldEpoch       // the sender is no longer the primary
	Changed        // the file is not the one that the change expects
	CrossProject   // a rename or link between projects that only a copy can stand in for
	Reserved       // the name is kept for another client, for a moment; try again
	LocksExpired   // the session has lost its locks since the change's lock epoch; nothing was changed
	Held           // another client holds the directory, and nothing was changed; send EndHold
	Recalling      // never leaves the primary: the change has been put aside until callbacks are released
	Overwritten    // the save's range lease has lapsed, and another client has changed the range since
	OutOfOrder     // a change that this one follows has not been made, and nothing was changed
	TooManyOpen    // never leaves a client: it has as many files open as a primary keeps for it
	Busy           // a live client has been too long in giving back a directory, and nothing was changed
	Immutable      // the change is to an immutable tree
)

// Declined never leaves a client. A store has done nothing with an upload, which would have waited beyond its patience.
const Declined Kind = 60

var kinds = [...]struct {
	text  string
	errno syscall.Errno
}{
	Internal:       {"internal error", syscall.EIO},
	Invalid:        {"invalid argument", syscall.EINVAL},
	NotFound:       {"no such file or directory", syscall.ENOENT},
	Exists:         {"already exists", syscall.EEXIST},
	NotDirectory:   {"not a directory", syscall.ENOTDIR},
	IsDirectory:    {"is a directory", syscall.EISDIR},
	NotEmpty:       {"directory not empty", syscall.ENOTEMPTY},
	NameTooLong:    {"name too long", syscall.ENAMETOOLONG},
	TooManyLinks:   {"too many links", syscall.EMLINK},
	SymlinkLoop:    {"too many symbolic links", syscall.ELOOP},
	AccessDenied:   {"permission denied", syscall.EACCES},
	NotPermitted:   {"operation not permitted", syscall.EPERM},
	NoAttribute:    {"no such attribute", syscall.ENODATA},
	TooLarge:       {"too large", syscall.EFBIG},
	NotSupported:   {"not supported", syscall.EOPNOTSUPP},
	Locked:         {"locked", syscall.EAGAIN},
	NoSpace:        {"no space left", syscall.ENOSPC},
	OverQuota:      {"quota exceeded", syscall.EDQUOT},
	ReadOnly:       {"the grid is read-only from here", syscall.EROFS},
	Unknown:        {"outcome unknown", syscall.EIO},
	Unreachable:    {"out of reach", syscall.EIO},
	Damaged:        {"damaged", syscall.EIO},
	Gone:           {"the file no longer exists", syscall.ESTALE},
	StaleRefused:   {"the answer might be stale", syscall.EIO},
	Unauthorized:   {"not authorized", syscall.EACCES},
	OverLimit:      {"over a limit", syscall.ENOLCK},
	Interrupted:    {"interrupted", syscall.EINTR},
	SessionExpired: {"session expired", syscall.EIO},
	WrongServer:    {"this server cannot answer", syscall.EIO},
	Deposed:        {"the primary lost its lease", syscall.EIO},
	NeedsCopy:      {"too few copies", syscall.EIO},
	NeedsRepair:    {"the file awaits repair", syscall.EIO},
	OldEpoch:       {"old epoch", syscall.EIO},
	Changed:        {"the file has changed", syscall.ESTALE},
	CrossProject:   {"not in the same project", syscall.EXDEV},
	Reserved:       {"another client is creating the name", syscall.EBUSY},
	LocksExpired:   {"locks expired", syscall.EIO},
	Held:           {"another client holds the directory", syscall.EBUSY},
	Overwritten:    {"another client changed the same bytes while this one was out of reach", syscall.EIO},
	OutOfOrder:     {"an earlier change has not been made", syscall.EIO},
	Busy:           {"it is busy", syscall.EBUSY},
	Immutable:      {"the tree is immutable", syscall.EROFS},
	TooManyOpen:    {"too many open files", syscall.ENFILE},
	Recalling:      {"the change waits for a recall", syscall.EIO},
	Declined:       {"the store has too much queued", syscall.EIO},
}

func (k Kind) known() bool { return int(k) < len(kinds) && kinds[k].text != "" }

func (k Kind) Error() string {
	if !k.known() {
		return fmt.Sprintf("error of kind %d", uint32(k))
	}
	return kinds[k].text
}

// Errno returns what a system call reports for the kind.
func (k Kind) Errno() syscall.Errno {
	if !k.known() {
		return syscall.EIO
	}
	return kinds[k].errno
}

// Is matches the kind's errno, and through it fs.ErrNotExist and its like.
func (k Kind) Is(target error) bool {
	if k == Invalid && target == fs.ErrInvalid {
		return true
	}
	return target == error(k.Errno()) || k.Errno().Is(target)
}

// Error is a Kind with the particulars that a person needs.
type Error struct {
	Kind   Kind
	Detail string
}

// Errorf returns an Error of the given kind.
func Errorf(kind Kind, format string, args ...any) error {
	return &Error{Kind: kind, Detail: fmt.Sprintf(format, args...)}
}

func (e *Error) Error() string { return e.Kind.Error() + ": " + e.Detail }

// Unwrap returns the kind.
func (e *Error) Unwrap() error { return e.Kind }

// KindOf classifies any error that is not nil.
func KindOf(err error) Kind {
	if kind, ok := errors.AsType[Kind](err); ok {
		return kind
	}
	switch {
	case errors.Is(err, context.Canceled):
		return Interrupted
	case errors.Is(err, context.DeadlineExceeded):
		return Unreachable
	case errors.Is(err, syscall.ENOSPC):
		return NoSpace
	}
	return Internal
}

// FailureOf prepares an error for the network. Nil stays nil.
func FailureOf(err error) *Failure {
	switch e := err.(type) {
	case nil:
		return nil
	case Kind:
		return &Failure{Kind: uint32(e)}
	case *Error:
		return &Failure{Kind: uint32(e.Kind), Detail: e.Detail}
	}
	return &Failure{Kind: uint32(KindOf(err)), Detail: err.Error()}
}

// Err is the inverse of FailureOf.
func (f *Failure) Err() error {
	switch {
	case f == nil:
		return nil
	case f.Detail == "":
		return Kind(f.Kind)
	}
	return &Error{Kind: Kind(f.Kind), Detail: f.Detail}
}
