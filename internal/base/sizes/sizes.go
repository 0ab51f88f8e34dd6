// Package sizes has the thresholds, in bytes, at which a blob is handled in another way as it grows.
// They are variables only so that the simulation can shrink them, and take a large file's path with a small one.
// Nothing that is stored depends on them.
package sizes

// MaxPart is the room that a buffer for one part needs.
const MaxPart = 256 << 10

var (
	// Part is how much of a stream travels in one message.
	Part int64 = MaxPart
	// Middling is the most whose save takes its time in round trips, and not in bytes.
	Middling int64 = 8 << 20

	// Copied is the least that the stores are asked to copy. It must be too long for one request.
	Copied int64 = 4 << 20

	// FirstWindow is how much of a stream may be under way at its start.
	FirstWindow uint64 = 2 << 20
	// MaxWindow is how much of it may ever be.
	MaxWindow uint64 = 24 << 20
	// AllWindows is what the streams that are moving to one store share.
	AllWindows uint64 = 128 << 20

	// InMemory is the longest that a write buffer grows before it needs the spool, once half of the memory is used.
	InMemory int64 = 4 << 20
	// MostInMemory is the longest otherwise.
	MostInMemory int64 = 32 << 20
	// LongSpool is the length from which a buffer's spool is freed in the background.
	LongSpool int64 = 16 << 20
	// Lead is how far a writer may be ahead of the stores.
	Lead int64 = 32 << 20
	// CrowdedSpool is how much may be spooled before buffers are ended early.
	CrowdedSpool int64 = 4 << 30
	// Buffer is the length at which a write buffer ends, and the file goes on in another blob.
	Buffer int64 = 1 << 30
)

// Shrink makes a file of 2 MiB pass every threshold. It must be called before any client or server starts.
func Shrink() {
	Part, Middling, Copied = 32<<10, 384<<10, 288<<10
	FirstWindow, MaxWindow, AllWindows = 64<<10, 512<<10, 1<<20
	InMemory, MostInMemory = 128<<10, 416<<10
	// No upload begins before a buffer is too long for one request, so Lead must stay above that.
	LongSpool, Lead, CrowdedSpool, Buffer = 448<<10, 512<<10, 2<<20, 1<<20
}
