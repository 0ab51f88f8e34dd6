// Package revocations keeps a list of an administrator's revocations outside the grid, beside cluster.toml.
// A restore or a forced promotion takes the metadata back in time, and makes them again from the list.
//
// Invariants:
//   - The list only grows, and a command that revokes succeeds only once its line is on disk.
//   - A revocation that the metadata already has is not made again, so it spares credentials that were issued after it.
package revocations

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/durable"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// An Entry is one line of the list.
type Entry struct {
	Holder string `json:"holder"`
	Serial string `json:"serial,omitempty"`
	// Time is for one with no serial, which covers all that the holder had. It is the grid's own record of when.
	Time int64 `json:"time,omitempty"`
}

// Path returns where a grid's list is.
func Path(grid *config.Grid) string { return filepath.Join(grid.Dir, "revocations") }

// Add puts revocations on the list.
func Add(grid *config.Grid, entries ...Entry) error {
	if len(entries) == 0 {
		return nil
	}
	var lines bytes.Buffer
	for _, e := range entries {
		if err := json.NewEncoder(&lines).Encode(e); err != nil {
			return err
		}
	}
	file, err := os.OpenFile(Path(grid), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	_, err = lines.WriteTo(file)
	return cmp.Or(err, file.Sync(), file.Close(), durable.SyncDir(grid.Dir))
}

// Load returns the list, which is empty if there is none.
func Load(grid *config.Grid) (list []Entry, err error) {
	text, err := os.ReadFile(Path(grid))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for line := range bytes.Lines(text) {
		var e Entry
		if json.Unmarshal(line, &e) != nil {
			return nil, fmt.Errorf("line %d of %s is damaged; mend or remove it", len(list)+1, Path(grid))
		}
		list = append(list, e)
	}
	return list, err
}

// Unlisted returns what a list lacks of the times that all of a holder's credentials were last revoked.
func Unlisted(list []Entry, holders []*wire.Holder) (missing []Entry) {
	listed := make(map[Entry]bool, len(list))
	for _, e := range list {
		listed[e] = true
	}
	for _, h := range holders {
		if e := (Entry{Holder: h.Name, Time: h.TokensRevoked}); h.UnlistedRevoked && !listed[e] {
			missing = append(missing, e)
		}
	}
	return missing
}

// In reports whether the grid's record of the holder, which may be nil, has the revocation.
func (e Entry) In(holder *wire.Holder) bool {
	if e.Serial == "" {
		return holder.GetUnlistedRevoked() && holder.TokensRevoked >= e.Time
	}
	i := slices.IndexFunc(holder.GetCertificates(), func(c *wire.Certificate) bool { return c.Serial == e.Serial })
	return i >= 0 && holder.Certificates[i].Revoked || i < 0 && holder.GetUnlistedRevoked()
}

// Change returns the change that makes the revocation.
func (e Entry) Change() *wire.AccountChange {
	return &wire.AccountChange{Op: &wire.AccountChange_Revoke_{Revoke: &wire.AccountChange_Revoke{Holder: e.Holder, Serial: e.Serial}}}
}
