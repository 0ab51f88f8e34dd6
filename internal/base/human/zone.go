package human

import (
	"slices"
	"time"
)

// Zone returns the time zone for a value of TZ. That may be a POSIX rule such as JST-9, which
// other programs follow and which time.Local takes for UTC.
func Zone(tz string) *time.Location {
	if _, err := time.LoadLocation(tz); err == nil || tz[0] == ':' || tz[0] == '/' {
		return time.Local
	}
	// Go does read such a rule at the end of a zone file (RFC 8536). This one has one type of time, and no transitions.
	block := append([]byte("TZif2"), make([]byte, 15+4*4)...)
	block = append(block, 0, 0, 0, 1, 0, 0, 0, 4) // how many types, and bytes of their names
	block = append(block, 0, 0, 0, 0, 0, 0, 'U', 'T', 'C', 0)
	zone, err := time.LoadLocationFromTZData("Local", slices.Concat(block, block, []byte("\n"+tz+"\n")))
	if err != nil {
		return time.Local
	}
	return zone
}
