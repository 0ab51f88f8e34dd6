package wire

const (
	// MaxLeasedRanges is the most ranges that one range lease can have.
	MaxLeasedRanges = 2048
	// MaxEndedLeases is the most leases that one EndRangeLeases can name.
	MaxEndedLeases = 256
)

// A RangeHolder is a range lease, and the session that has it.
type RangeHolder struct {
	Session, Lease uint64
	Maps           bool // it is a mapping lease
	// InPart says that a mapping lease need only yield Part. See RangeLeaseName.Recall.
	InPart bool
	Part   []uint64
}

// HearsRecalls reports whether a change comes from a client that is to hear the recalls of
// its session's range leases, on the stream that brought it.
func HearsRecalls(r *Request) bool {
	return r.Effects().RangeLease != 0 || r.GetEndRangeLeases() != nil
}
