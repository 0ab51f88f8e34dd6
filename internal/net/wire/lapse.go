package wire

import "errors"

// A Lapse is a failure for want of a credential: the last has expired, and its proof is refused.
// A new token may mend that at any moment. So within a client it has the Kind of an outage, and
// whatever is kept through one is kept. Users are told that they are not authorized.
type Lapse struct {
	As  Kind  // ReadOnly or Unreachable
	Why error // the refusal of the proof
}

func (l Lapse) Error() string {
	return "the credential has expired, and cannot be renewed: " + l.Why.Error()
}

func (l Lapse) Unwrap() error { return l.As }

// Is makes it match the zero Lapse, syscall.EACCES and fs.ErrPermission.
func (l Lapse) Is(target error) bool {
	return target == error(Lapse{}) || errors.Is(Unauthorized.Errno(), target)
}

// ShownKind is KindOf, for where an error becomes an errno or a status.
func ShownKind(err error) Kind {
	kind := KindOf(err)
	if lapse, ok := errors.AsType[Lapse](err); ok && lapse.As == kind {
		return Unauthorized
	}
	return kind
}
