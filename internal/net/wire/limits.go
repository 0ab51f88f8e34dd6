package wire

// What clients, metadata servers and stores must all agree on, though no message says it.
const (
	// MaxName is the length of the longest name in a directory.
	MaxName = 255
	// MaxNames is the most entries that a ReadDir without attributes can ask for. A server may give fewer.
	MaxNames = 8192
	// MaxBlob is the size of the largest blob.
	MaxBlob = 1 << 30
	// MaxRepeats is how often one attempt at an upload may be repeated because it is late.
	MaxRepeats = 3
	// MaxLanes is over how many connections an upload may spread its parts.
	MaxLanes = 8
	// ChecksumBlock is how many bytes of a copy a store verifies as one, and so how much
	// of it one damaged byte makes unreadable.
	ChecksumBlock = 64 << 10
	// IncarnationShift divides a copy's serial. The bits above it are the incarnation of the store that
	// made the copy, and those below count the copies made in that incarnation.
	IncarnationShift = 40
	// MaxHolds is how many open files a primary keeps for one session.
	MaxHolds = 1 << 18
	// MaxOutcomes is how far the ids of a session's changes may run ahead of its low-water mark,
	// and so how many outcomes a primary remembers for it.
	MaxOutcomes = 1 << 17
	// MaxSetAside is how many slow changes that mark may pass.
	MaxSetAside = 512
	// MaxWithdrawn bounds Requests.Withdrawn. A client that has more ends the stream.
	MaxWithdrawn = 1 << 10
	// ChangeWindow is how much a client's unanswered changes may cost in all, each its size
	// and ChangeCost. A primary reads on while a stream keeps to that, so its KeepAlives and
	// pings never wait behind its changes.
	ChangeWindow = 48 << 20
	ChangeCost   = 4 << 10
	// TinyInline is the size that goes inline whatever the load: it costs the journal less than the record of its copies would.
	TinyInline = 256
	// StateXattrs starts the names of the extended attributes that show a file's state.
	// A mount answers them itself, and the namespace refuses to store them.
	StateXattrs = "user.twinfs."
	// OpenStateXattrs starts their second names on a mount, for which the kernel demands no right to read.
	OpenStateXattrs = "system.twinfs."
	// ContentsXattrs starts the names of those that describe a file's contents. They are set as the file
	// is made, or on condition of its generation. They go when it is written to, and are not listed, so no copy inherits them.
	ContentsXattrs = StateXattrs + "contents."
	// WriteBehindXattr is "on" or "off". A directory's owner sets it, for their own changes at and below the directory.
	// Whoever reads it is told what holds for them there. It is not listed, so no copy inherits it.
	WriteBehindXattr = StateXattrs + "write-behind"
	// SharesXattr is a directory's note of whom it is shared with. Its owner sets it, and it gives no right. See package rights.
	SharesXattr = StateXattrs + "shares"
	// LinkXattrs starts the names of those without which a link to share a file does not work.
	LinkXattrs = "user.twinfs-link."
)

// SaveIn returns the save that a request is, or that goes inline in its Create, or nil.
func SaveIn(r *Request) *Save {
	if save := r.GetSave(); save != nil {
		return save
	}
	return r.GetCreate().GetSave()
}

// DefaultQuota is the id, beyond any uid or gid, under which the default limits are listed.
const DefaultQuota = 1 << 32

// MaxFollowed is how many symbolic links a change may name.
const MaxFollowed = 64

// ForcedEpochs is the least by which a forced promotion moves the epoch on, to stay clear of
// epochs that only the lost site knows of. Like a restore, it also moves it on to the time in milliseconds.
const ForcedEpochs = 1000

// EpochLeapt reports whether a forced promotion or a restore lies between two primaries' epochs. One that
// knew nothing of the earlier primary goes by the clock, and so leaps back if that has been set back.
func EpochLeapt(from, to uint64) bool { return max(from, to)-min(from, to) >= ForcedEpochs }
