package status

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// mostLost is how many the text of a report names.
const mostLost = 8

// A LostChange is one that a mount answered, and then could not make.
type LostChange struct {
	Time   time.Time `json:"time"`
	Client string    `json:"client"` // whose credential the mount has
	UID    uint32    `json:"uid"`
	Call   string    `json:"call"`
	Path   string    `json:"path"`
}

func lostChangesOf(s *wire.Status) (changes []LostChange) {
	for _, c := range s.LostChanges {
		changes = append(changes, LostChange{time.Unix(0, c.Time).UTC(), c.Client, c.Uid, c.Call, string(c.Path)})
	}
	return changes
}

// KeepLostChangesOf leaves out other users' lost changes, for a report that a shared mount passes on.
func (r *Report) KeepLostChangesOf(uid uint32) {
	r.LostChanges = slices.DeleteFunc(r.LostChanges, func(c LostChange) bool { return uid != 0 && c.UID != uid })
}

// describeLost is for the text of a report. A mount chose the words, so nothing in them may drive a terminal.
func (r *Report) describeLost() (lines []string) {
	for i, c := range r.LostChanges {
		if i == mostLost {
			return append(lines, fmt.Sprintf("and %d more; `twinfs status --json` lists them, and each mount's log has all of its own", len(r.LostChanges)-i))
		}
		call := strings.Trim(fmt.Sprintf("%+q", c.Call), `"`)
		lines = append(lines, fmt.Sprintf("%s %q, by user %d of %s at %s", call, c.Path, c.UID, c.Client, c.Time.Local().Format(time.TimeOnly)))
	}
	return lines
}
