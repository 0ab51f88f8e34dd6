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
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/durable"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace/accounts"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// An Entry is one line of the list.
type Entry struct {
	Holder string `json:"holder"`
	Serial string `json:"serial,omitempty"`
	// Time is for one with no serial, which covers all that the holder had. It is the grid's own record of when.
	Time int64 `json:"time,omitempty"`
	// Account is for such a one of a user's: whom the name led to afterwards, or Nobody.
	Account uint32 `json:"account,omitempty"`
}

// Path returns where a grid's list is.
func Path(grid *config.Grid) string { return filepath.Join(grid.Dir, "revocations") }

// Add puts revocations on the list, and those of credentials that run the grid on the authority's too.
func Add(grid *config.Grid, entries ...Entry) error {
	running := slices.DeleteFunc(slices.Clone(entries), func(e Entry) bool { return !RunsTheGrid(e.Holder) })
	return cmp.Or(appendTo(authorityPath(grid), running), appendTo(Path(grid), entries))
}

func appendTo(path string, entries []Entry) error {
	if len(entries) == 0 {
		return nil
	}
	var lines bytes.Buffer
	for _, e := range entries {
		if err := json.NewEncoder(&lines).Encode(e); err != nil {
			return err
		}
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	return cmp.Or(appendLines(file, lines.Bytes()), file.Sync(), file.Close(), durable.SyncDir(filepath.Dir(path)))
}

// appendLines leaves no part of a line behind: neither its own, nor one from a command that crashed.
func appendLines(file *os.File, lines []byte) error {
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX); err != nil {
		return err
	}
	text, err := io.ReadAll(file)
	if err != nil {
		return err
	}
	whole := bytes.LastIndexByte(text, '\n') + 1
	if json.Valid(text[whole:]) { // it lacks only its newline, as after some editors
		whole, lines = len(text), append([]byte{'\n'}, lines...)
	}
	if whole < len(text) {
		if err := file.Truncate(int64(whole)); err != nil {
			return err
		}
	}
	if _, err := file.Write(lines); err != nil {
		return errors.Join(err, file.Truncate(int64(whole)))
	}
	return nil
}

// Load returns the list, which is empty if there is none.
func Load(grid *config.Grid) ([]Entry, error) { return read(Path(grid)) }

func read(path string) (list []Entry, err error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for line := range bytes.Lines(text) {
		var e Entry
		if json.Unmarshal(line, &e) != nil {
			return nil, fmt.Errorf("line %d of %s is damaged; mend or remove it", len(list)+1, path)
		}
		list = append(list, e)
	}
	return list, err
}

// Unlisted returns what a list lacks of the times that all of a holder's credentials were last revoked.
func Unlisted(list []Entry, holders []*wire.Holder) (missing []Entry) {
	listed := make(map[Entry]bool, len(list))
	for _, e := range list {
		e.Account = 0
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

// Users finds the user who has a name, or nil.
type Users func(name string) *wire.User

// NoteAccount records whom the holder's name leads to, if it is a user's.
func (e *Entry) NoteAccount(users Users) {
	if name, isUser := strings.CutPrefix(e.Holder, "user/"); isUser {
		e.Account = cmp.Or(users(name).GetUid(), accounts.Nobody)
	}
}

// A Step is a change that makes an entry again.
type Step struct {
	Entry
	Change *wire.AccountChange
}

// Lost returns the steps that make what a grid lacks of a list. Those that remove a user who had lost their name come
// first: once a holder has been revoked again, nothing shows that its other entries were lost too.
func Lost(list []Entry, holders func(name string) *wire.Holder, users Users) []Step {
	var names, credentials []Step
	vacated := map[string]bool{}
	for _, e := range list {
		if e.In(holders(e.Holder)) {
			continue
		}
		name := strings.TrimPrefix(e.Holder, "user/")
		if user := users(name); e.Account != 0 && user != nil && user.Uid != e.Account && !vacated[name] {
			remove := &wire.AccountChange{Op: &wire.AccountChange_RemoveUser{RemoveUser: name}}
			names, vacated[name] = append(names, Step{e, remove}), true
		}
		revoke := &wire.AccountChange_Revoke{Holder: e.Holder, Serial: e.Serial}
		credentials = append(credentials, Step{e, &wire.AccountChange{Op: &wire.AccountChange_Revoke_{Revoke: revoke}}})
	}
	return append(names, credentials...)
}

// Apply makes the revocations that a state lacks. It is for the first record after a restore or a forced promotion.
func Apply(tx kv.Txn, list []Entry, now int64) error {
	var failure error
	holder := func(name string) *wire.Holder {
		h, err := accounts.LoadHolder(tx, name)
		failure = cmp.Or(failure, err)
		return h
	}
	user := func(name string) *wire.User {
		u, err := accounts.LoadUser(tx, name)
		failure = cmp.Or(failure, err)
		return u
	}
	for _, step := range Lost(list, holder, user) {
		if err := accounts.Change(tx, auth.Identity{Role: auth.RoleAdmin}, max(step.Time, now), step.Change); err != nil {
			return fmt.Errorf("revoking %s again: %w", step.Holder, err)
		}
	}
	return failure
}
