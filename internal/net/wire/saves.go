package wire

import (
	"slices"
	"time"
)

// MaxShownSkew is how far from the primary's clock a time that a client has shown may be, and still be saved.
const MaxShownSkew = 5 * time.Second

// OnlyExtends reports whether some edits leave every byte of a file of the given size as it is.
func OnlyExtends(edits []*Edit, size uint64) bool {
	return !slices.ContainsFunc(edits, func(e *Edit) bool { return e.GetKind() != Edit_APPEND && e.GetOffset() < size })
}
