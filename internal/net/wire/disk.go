package wire

import "strings"

// maxDiskReason bounds a fault's text, which every answer about the grid's status repeats.
const maxDiskReason = 300

// NewDiskFault returns a fault whose reason is one short line of valid UTF-8, as a path need not be.
func NewDiskFault(kind DiskFault_Kind, reason string) *DiskFault {
	reason, _, _ = strings.Cut(reason, "\n")
	return &DiskFault{Kind: kind, Reason: strings.ToValidUTF8(reason[:min(len(reason), maxDiskReason)], "?")}
}

// Word returns the kind as people and metrics name it: "failing", "read-only" and so on.
func (k DiskFault_Kind) Word() string {
	return strings.ReplaceAll(strings.ToLower(k.String()), "_", "-")
}
