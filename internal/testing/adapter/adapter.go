// Package adapter gives mounts, the Go client and the gateways one interface, so that a
// workload can treat them alike, on a grid of real processes or in the simulation.
//
// It knows only what the documents say of each, and judges nothing. Names are relative
// to the folder that a client was given. Errors match the errno that a mount would give.
package adapter

import (
	"errors"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"
)

// Kind is a way into the grid.
type Kind string

// The kinds of client.
const (
	KindMount   Kind = "mount"
	KindLibrary Kind = "client"
	KindGateway Kind = "gateway"
)

// A Client is one mount, Go client or gateway, at one site. It is safe for concurrent use.
type Client struct {
	Name         string // for a mount or a gateway, that of its process
	Site         string
	Kind         Kind
	WritesBehind bool // it is a mount with --write-behind
	Objects
	Files    Files    // nil for a gateway
	Syscalls Syscalls // nil but for a mount
	Gateway  *Gateway // nil but for a gateway
	// LossesHeard counts the fsyncs that have failed for its worker, if it writes behind. The judge sees each of those.
	LossesHeard atomic.Int64

	inUse    sync.RWMutex
	dead     atomic.Bool
	gone     atomic.Bool
	restarts atomic.Int32
}

// Objects is what every kind of client can do.
type Objects interface {
	// Put saves a file. A mount opens it with O_TRUNC and writes it; the others replace it
	// whole. If exclusive, it fails with EEXIST when the name is taken.
	Put(name string, data []byte, exclusive bool) error
	Get(name string) (Answer, error)
	Mkdir(name string) error
	Rename(from, to string) error
	Remove(name string) error
	Rmdir(name string) error
}

// ErrAfterOpen marks the failure of a mount's Put whose open had succeeded, and so had
// made or emptied the file.
var ErrAfterOpen = errors.New("after the open")

// An Answer is what Get gave.
type Answer struct {
	Data  []byte
	Sites []string
	Stale bool   // set for "not found" too
	ETag  string // from a gateway
}

// Files is what mounts and the Go client can do besides. A result called stale says
// whether the answer, or the error, may be old.
type Files interface {
	Open(name string, flag int) (File, error)
	Chmod(name string, mode fs.FileMode) error
	Truncate(name string, size int64) error
	SetXattr(name, attribute, value string) error

	// Stat only looks a name up.
	Stat(name string) (stale bool, err error)
	Mode(name string) (mode fs.FileMode, stale bool, err error)
	// Xattr returns "" for an attribute that the file does not have.
	Xattr(name, attribute string) (value string, stale bool, err error)
	Sites(name string) (sites []string, stale bool, err error)
	List(dir string) (names []string, stale bool, err error)
	// Flagged makes a call by name, whose error could not itself say that it is stale.
	Flagged(call func() error) (stale bool, err error)
}

// File is an open file.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.WriteCloser
	Sync() error
	Size() (int64, error)
	Stale() (bool, error)
	// Flock is flock(2). Only mounts have it.
	Flock(how int) error
}

// Use must be held around each call to a client that a fault may kill. While a dead mount
// is being replaced its bare folder would answer, and take files.
func (c *Client) Use() (release func()) {
	c.inUse.RLock()
	return c.inUse.RUnlock
}

// Kill runs kill, which must end the clients' processes.
func Kill(clients []*Client, kill func()) {
	for _, c := range clients {
		c.dead.Store(true)
	}
	kill()
	for _, c := range clients {
		c.gone.Store(true)
	}
}

// Dead reports whether the client is being killed, or has been and is not yet restarted.
func (c *Client) Dead() bool { return c.dead.Load() }

// Gone reports whether it is surely dead, so that a call which begins now can do nothing.
func (c *Client) Gone() bool { return c.gone.Load() }

// Restart runs start at a moment when no call is being made.
func (c *Client) Restart(start func() error) error {
	c.inUse.Lock()
	defer c.inUse.Unlock()
	defer c.dead.Store(false)
	c.gone.Store(false)
	c.restarts.Add(1)
	return start()
}

// Restarts counts the calls of Restart. A file that was opened before the last is dead.
func (c *Client) Restarts() int { return int(c.restarts.Load()) }
