package revocations

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/durable"
)

// A history that goes on without its newest changes refuses every credential of a user or a centre, since it cannot know
// which were revoked. It cannot do that to those that run the grid, or nothing would run. So their revocations must all be known:
//
//  1. They are made only in the folder that has the authority, and are added to the authority's own list there.
//  2. A restore or a forced promotion needs that list, newly signed. No other folder's list will do, and nor will an old copy.
//  3. Its first record makes the revocations again, so there is no moment at which they are undone.

// SignatureLasts is how long a signed list is taken to be complete.
const SignatureLasts = time.Hour

// SignedName is the file in which a signed list travels to another folder.
const SignedName = "revocations.signed"

// LostName is the file by which an operator says that no list can be signed any more.
const LostName = "authority.lost"

const howToSign = "run `twinfs credential sign-revocations` in the folder that has authority.pem, and copy " + SignedName + " to beside cluster.toml. " +
	"If every copy of authority.pem is lost, instead make an empty file " + LostName + " beside cluster.toml on that site's metadata servers"

// RunsTheGrid reports whether a holder's credentials may outlast a restore or a forced promotion.
func RunsTheGrid(holder string) bool {
	role, _, _ := strings.Cut(holder, "/")
	return auth.Role(role) != auth.RoleUser && auth.Role(role) != auth.RoleCentre
}

func authorityPath(grid *config.Grid) string { return filepath.Join(grid.Dir, "authority.revocations") }

// CheckFolder refuses to revoke a holder's credentials where the authority's list would not hear of it.
func CheckFolder(grid *config.Grid, holder string) error {
	if !RunsTheGrid(holder) {
		return nil
	}
	if _, err := auth.LoadAuthority(grid.AuthorityPath()); err != nil {
		return fmt.Errorf("nothing was revoked, since a restore would undo it unless it is listed beside the %w", err)
	}
	return nil
}

// A Statement is what the authority signs.
type Statement struct {
	Time    time.Time `json:"time"`
	Entries []Entry   `json:"revoked"`
}

// Sign returns the authority's list, signed. The folder must have the authority.
func Sign(grid *config.Grid) ([]byte, error) {
	authority, err := auth.LoadAuthority(grid.AuthorityPath())
	if err != nil {
		return nil, err
	}
	own, ownErr := read(authorityPath(grid))
	general, err := Load(grid) // which has those that an earlier release made
	if err = errors.Join(ownErr, err); err != nil {
		return nil, err
	}
	listed := make(map[Entry]bool)
	entries := slices.DeleteFunc(append(own, general...), func(e Entry) bool {
		repeated := listed[e]
		listed[e] = true
		return repeated || !RunsTheGrid(e.Holder)
	})
	text, err := json.Marshal(Statement{Time: time.Now(), Entries: entries})
	return authority.Sign(text), err
}

// Export writes the signed list to a file, and returns its path.
func Export(grid *config.Grid) (string, error) {
	signed, err := Sign(grid)
	if err != nil {
		return "", err
	}
	path := filepath.Join(grid.Dir, SignedName)
	return path, durable.WriteFile(path, signed, 0o644)
}

// Signed returns the list for a restore or a forced promotion. It signs one if it can read the authority,
// and otherwise looks for one that was exported. With neither it returns nil, which OpenNew refuses.
func Signed(grid *config.Grid) ([]byte, error) {
	if _, err := auth.LoadAuthority(grid.AuthorityPath()); err == nil {
		return Sign(grid)
	}
	signed, err := os.ReadFile(filepath.Join(grid.Dir, SignedName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return signed, err
}

// Open checks a list's signature, and returns what it says.
func Open(cred *auth.Credential, signed []byte) (s Statement, err error) {
	text, err := cred.SignedText(signed)
	if err == nil {
		err = json.Unmarshal(text, &s)
	}
	if err != nil {
		return s, fmt.Errorf("the authority's list of revocations is needed, and %w; %s", err, howToSign)
	}
	return s, nil
}

// OpenNew is Open, but refuses a list that may lack later revocations.
func OpenNew(cred *auth.Credential, signed []byte, now time.Time) (Statement, error) {
	if len(signed) == 0 {
		return Statement{}, errors.New("this could undo the revocation of an administrator or a node; first " + howToSign)
	}
	s, err := Open(cred, signed)
	if err == nil && now.Sub(s.Time).Abs() > SignatureLasts {
		err = fmt.Errorf("the list of revocations was signed at %s, over an hour from this machine's time; check the clocks, and %s",
			s.Time.Format(time.RFC3339), howToSign)
	}
	return s, err
}

// Demand is OpenNew for a metadata server that is being restored or promoted. The same disaster may have taken the
// authority, and the server must then make do with an old list, or none. A credential alone cannot say that
// the authority is lost, since it may be one that was revoked. It takes a file on the server's own machine.
func Demand(grid *config.Grid, cred *auth.Credential, signed []byte) (Statement, error) {
	switch _, err := os.Stat(filepath.Join(grid.Dir, LostName)); {
	case err != nil:
		return OpenNew(cred, signed, time.Now())
	case len(signed) == 0:
		return Statement{}, nil
	}
	return Open(cred, signed)
}
