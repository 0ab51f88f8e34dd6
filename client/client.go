// Package client reads and writes a twinfs grid from Go, with no mount.
//
// [Dial] returns a [Client], which is the grid's root [Dir]. Its methods follow
// package os, with a context first. Everything is safe for concurrent use, and
// concurrency is the way to speed: a change takes a round trip between the sites,
// and thousands may be in flight.
//
// # What success means
//
// When a method that changes anything returns nil, the change is on disk at both
// sites, or on two machines of one while the grid is single-site. Writes to a
// [File] are the exception: they become safe at [File.Sync] or [File.Close], so
// check those errors. A failover shows only as a pause.
//
// # Stale answers
//
// A site that is cut off from the lease holder still answers reads, but may not
// have the last close. Such answers are flagged: see [Info.Stale], [ErrStale] and
// [Client.StaleAnswers]. With [Options.RefuseStale] they fail instead. The path of
// a change is always followed by current answers.
//
// # Paths and errors
//
// Paths are slash-separated. An absolute path, or an absolute symbolic link,
// starts at the grid's root. Permissions are limited by a default ACL or else by
// [Options.Umask], never by the process's umask. Errors are [*io/fs.PathError]. Test them with [errors.Is], against this package's
// values, [io/fs.ErrNotExist] and its like, or a [syscall.Errno].
package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"sync/atomic"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/auth/token/login"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/client/agent"
	"github.com/twinfs/twinfs/internal/client/blockcache"
	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/client/idmap"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Errors that a local disk would not give.
var (
	// ErrReadOnly means that no lease holder could be reached. Nothing was changed.
	ErrReadOnly error = wire.ReadOnly
	// ErrUnknownOutcome means that a change may or may not have happened. A call whose context
	// ends waits, for under 5 s, until its change can no longer begin. If the Client was closed, it may yet.
	ErrUnknownOutcome error = wire.Unknown
	// ErrUnreachable means that no server, or no copy of the newest generation, is
	// within reach.
	ErrUnreachable error = wire.Unreachable
	// ErrDamaged means that every copy within reach fails its checksum.
	ErrDamaged error = wire.Damaged
	// ErrStale means that a possibly stale answer was refused. It also accompanies
	// an error, such as "not found", that is itself such an answer.
	ErrStale error = wire.StaleRefused
	// ErrNoSpace means that a site which must have a copy is full.
	ErrNoSpace error = wire.NoSpace
	// ErrOverQuota means that a quota is spent.
	ErrOverQuota error = wire.OverQuota
)

// Options are the settings of a Client. The zero value is usable.
type Options struct {
	// Credential is the path of a credential file. The default is the user's token,
	// from BEARER_TOKEN, BEARER_TOKEN_FILE, `twinfs login` or the file bt_u<uid>. With
	// no token it is the administrator's credential, kept beside the configuration.
	Credential string
	// Token, if set, is used in place of all those. It is called again whenever the
	// last token is about to expire, and must keep to the same user and scopes.
	Token func(context.Context) (string, error)
	// Site is the site to read from when it is up. The default is the
	// credential's site, or else the grid's first.
	Site string
	// Via names a centre through whose relays to connect, from a machine there that has no route
	// to the sites. A centre's own credential needs none.
	Via string
	// RefuseStale makes reads fail with ErrStale where they would be flagged.
	RefuseStale bool
	// RefuseStale keeps old data from a caller that never looks at the flag; there is no gain to measure. It is off because
	// a cut-off site must go on serving reads. Turn it on where no answer is better than an old one. See
	// journal/009-stale-reads.md.

	// Umask is taken from the permissions that Mkdir, OpenFile, WriteFile and their like
	// give to new files, except in a directory with a default ACL.
	Umask fs.FileMode
	// MemoryBytes bounds the unsaved data that is kept in memory; more goes to
	// temporary files. The default is 128 MiB.
	MemoryBytes int64
	// Cache keeps contents that have been read. The default is one of the Client's own, of 128 MiB.
	Cache *Cache
	// MetadataCacheBytes is the room for names, attributes and listings that are kept under
	// leases, and so are never out of date. It is for a program that runs for long: one that
	// is killed can delay others' changes by a second. The default is none.
	MetadataCacheBytes int64
	// Log hears of failovers and retries. The default is silence.
	Log *slog.Logger
}

// A Cache keeps contents in memory, and is never out of date. Clients of any users and grids may
// share one: each gets from it only what it has been allowed to open.
type Cache struct{ blocks *blockcache.Cache }

// NewCache returns a Cache of at most so many bytes.
func NewCache(bytes int64) *Cache { return &Cache{blockcache.New(bytes, nil)} }

// A Client is a connection to a grid, and that grid's root directory.
type Client struct {
	*Dir
	grid         *config.Grid
	router       *metaclient.Router
	meta         requester     // the router, unless there is only a mount's agent
	mount        *agent.Client // that agent, or nil
	sites        []string
	mounted      OwnerMap // as a mount with the same credential has it
	refuseStale  bool
	engine       *files.Engine
	caller       *wire.Caller
	uid          uint32 // the grid's number for whom it acts
	ids          *idmap.Map
	umask        uint32
	staleAnswers atomic.Uint64
	listed       atomic.Int64

	uncached       bool // every look-up takes a round trip
	recordsDigests bool // the servers take its word for them
}

// A requester gets answers from the metadata servers.
type requester interface {
	Do(context.Context, *wire.Request) (*wire.Reply, error)
	DoBeforeChange(context.Context, *wire.Request) (*wire.Reply, error)
}

// Dial connects to the grid that a cluster.toml describes. It does not wait for
// the grid to be serving; calls do, for as long as a failover may take. The
// context covers only the dialling.
func Dial(ctx context.Context, configPath string, o Options) (*Client, error) {
	if through := agent.From(ctx); through != nil {
		c := &Client{meta: through, mount: through, mounted: through, sites: through.Sites, uid: through.UID, refuseStale: o.RefuseStale, umask: uint32(o.Umask.Perm())}
		c.Dir = &Dir{client: c, ref: &wire.Ref{Ino: wire.RootIno}}
		return c, nil
	}
	dialer, err := o.dialer(ctx, configPath)
	if err != nil {
		return nil, err
	}
	log := cmp.Or(o.Log, slog.New(slog.DiscardHandler))
	router := metaclient.New(metaclient.Options{Dialer: dialer, RefuseStale: o.RefuseStale, CacheBytes: o.MetadataCacheBytes, Log: log})
	if err := router.Relays().Refusal(ctx); err != nil {
		return nil, errors.Join(err, router.Close())
	}
	ids, err := idmap.Load(ctx, router, dialer.Cred.Identity().Role)
	if err != nil {
		return nil, errors.Join(err, router.Close())
	}
	c := &Client{
		grid: dialer.Grid, router: router, meta: router, ids: ids, mounted: ids.AsMounted(), sites: dialer.Grid.Sites[:], umask: uint32(o.Umask.Perm()),
		engine:         files.New(files.Options{Router: router, Dialer: dialer, MemoryBytes: o.MemoryBytes, Cache: cmp.Or(o.Cache, &Cache{}).blocks, Log: log}),
		caller:         ids.Caller(uint32(os.Geteuid()), uint32(os.Getegid()), processGroups()),
		recordsDigests: dialer.Cred.Identity().MayRecordDigests(),
		uncached:       o.MetadataCacheBytes == 0,
	}
	c.Dir, c.uid = &Dir{client: c, ref: &wire.Ref{Ino: wire.RootIno}}, c.caller.Uid
	return c, nil
}

func (o Options) dialer(ctx context.Context, configPath string) (*transport.Dialer, error) {
	if d := transport.DialerFrom(ctx); d != nil {
		return d, nil
	}
	grid, err := config.Load(configPath)
	if err == nil {
		err = grid.GoVia(o.Via)
	}
	switch {
	case err != nil:
		return nil, err
	case o.Token != nil:
		return login.TokenDialer(ctx, grid, o.Site, o.Token)
	}
	return login.Dialer(ctx, grid, o.Credential, o.Site)
}

func processGroups() (gids []uint32) {
	groups, _ := os.Getgroups() // without them the caller merely has fewer rights
	for _, gid := range groups {
		gids = append(gids, uint32(gid))
	}
	return gids
}

// Close disconnects. What open files have not saved is dropped.
// A program that exits without it can keep one of its user's 1,024 sessions for ten minutes.
func (c *Client) Close() error {
	if c.router == nil {
		return nil
	}
	return errors.Join(c.engine.Close(), c.router.Close())
}

// StaleAnswers counts the possibly stale answers that the client has had. It
// covers those with no Info to carry the flag: ReadFile's, or an empty listing.
func (c *Client) StaleAnswers() uint64 { return c.staleAnswers.Load() }

// AwaitCurrent waits out a failover, for as long as a change would. Call it before reads that decide a change,
// since those settle for stale answers sooner. It returns at once while a server gives current answers.
func (c *Client) AwaitCurrent(ctx context.Context) {
	if c.router == nil || c.router.Current() {
		return
	}
	root := &wire.Request_GetAttr{GetAttr: &wire.GetAttr{File: &wire.Ref{Ino: wire.RootIno}}}
	_, _ = c.router.DoBeforeChange(ctx, &wire.Request{Caller: c.caller, Op: root}) // the change will meet the same error
}

// Listed counts the entries that the client has come to in listings. It shows how far a walk of a tree has got.
func (c *Client) Listed() int64 { return c.listed.Load() }

// Status is the state of the grid, as seen from the client's site.
type Status struct {
	Mode            string // "two-site", "single-site" or "read-only"
	Epoch           uint64
	Primary         string // empty if no lease holder can be reached
	LeaseSite       string
	SingleSiteFiles uint64
	Summary         string // the state in a sentence or two
}

// Status asks the metadata servers for the grid's state. It takes two seconds at
// most. If none answers, the mode is read-only.
func (c *Client) Status(ctx context.Context) (Status, error) {
	r := status.Collect(ctx, c.grid, c.router)
	return Status{
		Mode: string(r.Mode), Epoch: r.Epoch, Primary: r.Primary, LeaseSite: r.LeaseSite,
		SingleSiteFiles: r.SingleSiteFiles, Summary: r.Summary,
	}, ctx.Err()
}

// do sends a request on the caller's behalf.
func (c *Client) do(ctx context.Context, request *wire.Request) (*wire.Reply, error) {
	if request.Class() == wire.Change {
		if refs := request.Refs(); refuseSnapshots(refs[:]...) != nil {
			return nil, ErrInSnapshot
		}
	}
	request.Caller = c.caller
	reply, err := c.meta.Do(ctx, request)
	if reply.GetStale() && c.refuseStale { // a mount's own setting may differ
		return nil, ErrStale
	}
	if reply.GetStale() {
		c.staleAnswers.Add(1)
	}
	return reply, flagged(err, reply.GetStale())
}

// flagged marks an error that rests on a possibly stale answer.
func flagged(err error, stale bool) error {
	if err == nil || !stale || errors.Is(err, ErrStale) {
		return err
	}
	return fmt.Errorf("%w (%w)", err, ErrStale)
}
