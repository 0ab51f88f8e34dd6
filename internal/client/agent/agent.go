// Package agent lets the users of a mount run commands with no credential of their own. As
// ssh-agent does, the mount keeps its credential, and uses it on behalf of the local
// processes that call its socket.
//
// Invariants:
//   - The kernel says who is calling. Nothing that a caller sends can change that.
//   - A caller gets no more than the mount gives the same user, and is refused if the mount would refuse: see Guards.
//   - Only the requests that the commands need are passed on, with nothing of the caller's
//     envelope but its condition, and only about inodes that a look-up has led to.
//   - The mount reads and writes no local file for a caller, and gives out no grant. Only a file's bytes cross the socket.
//   - Only root, or whoever made the mount, can have it drained for an unmount.
//   - Each user has a bounded number of connections, and each connection a bounded number of bounded requests.
//
// The socket is abstract, and its name is random, so that nobody can take it first. Callers
// read it from the mount's attribute SocketXattr. Anyone can find it in /proc/net/unix, so a caller
// shows that it can reach the mount by sending SecretXattr too. One in another network has the mount call it instead.
//
// Why it is built this way:
//   - journal/078-commands-through-the-mount.md
//   - journal/121-unmounting.md
//   - journal/365-commands-keep-the-mounts-rules.md
//   - journal/562-commands-in-a-container.md
package agent

import (
	"time"

	"github.com/twinfs/twinfs/internal/auth"
)

// SocketXattr names the socket. The kernel asks no permission for a system attribute.
const SocketXattr = "system.twinfs.agent"

// SecretXattr has what a caller must send in secretHeader.
const SecretXattr = "system.twinfs.agent_secret"

// callBackXattr starts the name of the attribute by which a command in another network has the mount call it.
const callBackXattr = "system.twinfs.agent_call."

const (
	socketPrefix = "@twinfs/"
	secretHeader = "Twinfs-Secret"

	// The protocol is HTTP. Bodies at requestPath are a wire.Request and a wire.Reply. For the last two, see frames.go.
	sessionPath = "/session"
	statusPath  = "/status"
	requestPath = "/request"
	uploadPath  = "/upload"
	readPath    = "/read"
	// foundStale is a parameter of a reading whose look-up was possibly stale.
	foundStale = "found-stale"
	// beforeChange is a parameter that makes a read refuse stale answers.
	beforeChange = "before-change"
	// afresh is a parameter that keeps a read from the mount's cache.
	afresh     = "afresh"
	formatJSON = "json"
)

// A Session is what a mount says of itself, and of the user who asks.
type Session struct {
	Grid string `json:"grid"` // its ID
	Root string `json:"root"` // the directory of the grid that is mounted

	Sites []string `json:"sites,omitempty"`

	// The mount's credential.
	Role    auth.Role `json:"role"`
	Name    string    `json:"name"`
	Expires time.Time `json:"expires"`
	Scopes  []string  `json:"scopes,omitempty"`

	// The caller, in the grid's numbers.
	UID       uint32    `json:"uid"`
	GID       uint32    `json:"gid"`
	Numbering Numbering `json:"numbering"`
	// Refusal is why the mount would let this process restore nothing, such as a lost lock. It is usually empty.
	Refusal string `json:"refusal,omitempty"`
}
