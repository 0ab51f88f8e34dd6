package fsck

import "sort"

// faults is what is wrong with one store's copies. It keeps runs of serials, since
// a store that has lost much has mostly lost neighbours.
type faults struct {
	runs []run
	open bool // the copy before this one had a fault too
}

type run struct {
	first, last uint64
	fault       string
}

// note takes each copy in order of serial, with no fault if it is sound. It
// returns how many runs that has added.
func (f *faults) note(serial uint64, fault string) (added int) {
	switch n := len(f.runs); {
	case fault == "":
	case f.open && f.runs[n-1].fault == fault:
		f.runs[n-1].last = serial
	default:
		f.runs, added = append(f.runs, run{serial, serial, fault}), 1
	}
	f.open = fault != ""
	return added
}

// of returns the fault of a copy, if it has one.
func (f *faults) of(serial uint64) string {
	i := sort.Search(len(f.runs), func(i int) bool { return f.runs[i].last >= serial })
	if i < len(f.runs) && f.runs[i].first <= serial {
		return f.runs[i].fault
	}
	return ""
}
