package wire

import (
	"errors"
	"strings"
)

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

// Refusal is how a server that has stepped aside for the fault turns clients away.
func (f *DiskFault) Refusal() error {
	return Errorf(Unreachable, "%s%s", f.Kind.refusalPrefix(), f.Reason)
}

func (k DiskFault_Kind) refusalPrefix() string {
	if k == DiskFault_BUG {
		return "it has stepped aside for a bug: "
	}
	return "its disk is " + k.Word() + ": "
}

// DiskFaultIn returns the fault for which an error is the Refusal, or nil.
func DiskFaultIn(err error) *DiskFault {
	refusal, ok := errors.AsType[*Error](err)
	if !ok || refusal.Kind != Unreachable {
		return nil
	}
	for number := range DiskFault_Kind_name {
		if _, reason, found := strings.Cut(refusal.Detail, DiskFault_Kind(number).refusalPrefix()); found {
			return NewDiskFault(DiskFault_Kind(number), reason)
		}
	}
	return nil
}
