package client

import (
	"context"
	"path"
	"strings"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A Quota is what a user, a group or a project uses, and what it may. Bytes are
// sizes less holes, counted once however many copies and names a file has. Files
// are of any type.
type Quota struct {
	Kind                       string // "user", "group" or "project"
	ID                         uint64 // the uid, the gid, DefaultQuota, or the inode of the project's directory
	Bytes, Files               int64
	DeletedBytes, DeletedFiles int64 // the part that is in the trash, or deleted but open
	MaxBytes, MaxFiles         int64 // zero is no limit

	// A soft limit may be passed, but only for the grace time. Zero is none.
	SoftBytes, SoftFiles           int64
	Grace                          time.Duration
	BytesGraceEnds, FilesGraceEnds time.Time // zero unless that soft limit is passed
	DefaultBytes, DefaultFiles     bool      // those limits are the defaults

	// Only for a user: what the safety net has of theirs. It is no part of Bytes and Files.
	SafetyNetBytes, SafetyNetFiles int64
	// How many files and versions it has lately given up early, and when the newest of those had been deleted or replaced.
	SafetyNetDropped        int64
	SafetyNetDroppedThrough time.Time

	// Only for a project.
	Path     string
	Trash    time.Duration // how long deleted files are kept; zero if they are not
	Versions bool          // earlier versions are kept too, for as long
	Counting bool          // some of its files have yet to be counted
}

// Limits changes a quota. A nil field stays as it is, and zero is no limit.
type Limits struct {
	Bytes, Files         *int64
	SoftBytes, SoftFiles *int64
	Grace                *time.Duration // zero is the default
	// These give up a user's or group's own limits, hard and soft, for the defaults.
	DefaultBytes, DefaultFiles bool
	// Scratch leaves a project with no scheduled snapshots. Any other new project gets one a day, kept for a week.
	Scratch bool
}

// DefaultQuota is the ID under which an administrator is shown the default limits.
const DefaultQuota = wire.DefaultQuota

func (l Limits) change(kind wire.Quota_Kind, id uint32) *wire.QuotaChange {
	return &wire.QuotaChange{
		Kind: kind, Id: id, MaxBytes: l.Bytes, MaxFiles: l.Files, SoftBytes: l.SoftBytes, SoftFiles: l.SoftFiles,
		GraceNanos: (*int64)(l.Grace), DefaultBytes: l.DefaultBytes, DefaultFiles: l.DefaultFiles, Scratch: l.Scratch,
	}
}

func timeOrZero(nanos int64) time.Time {
	if nanos == 0 {
		return time.Time{}
	}
	return time.Unix(0, nanos)
}

// Quotas returns the quotas of the caller and the caller's groups. An administrator
// gets those of every user and group that has a file or a limit.
func (c *Client) Quotas(ctx context.Context) ([]Quota, error) {
	users, err := c.quotas(ctx, wire.QuotaQuery_USERS, nil)
	if err != nil {
		return nil, err
	}
	groups, err := c.quotas(ctx, wire.QuotaQuery_GROUPS, nil)
	return append(users, groups...), err
}

// Projects returns the projects at or below a directory that the caller can reach.
// A project's figures leave out the projects inside it.
func (d *Dir) Projects(ctx context.Context, name string) (projects []Quota, err error) {
	defer d.describe(ctx, &err, "quota", name)
	dir, err := d.openDir(ctx, name)
	if err != nil {
		return nil, err
	}
	return d.client.quotas(ctx, wire.QuotaQuery_PROJECTS, dir.ref)
}

// ProjectOf returns the project that holds a directory, or nil. Unlike Projects, it
// is open to a token with scopes. It does not tell whether counting is under way.
func (d *Dir) ProjectOf(ctx context.Context, name string) (project *Quota, err error) {
	defer d.describe(ctx, &err, "quota", name)
	dir, err := d.openDir(ctx, name)
	if err != nil {
		return nil, err
	}
	found, err := d.client.quotas(ctx, wire.QuotaQuery_PROJECT_OF, dir.ref)
	if len(found) == 0 {
		return nil, err
	}
	for dir.ref.Ino != found[0].ID && len(dir.names) > 0 {
		if dir, err = d.openDir(ctx, path.Dir(dir.Path())); err != nil {
			return nil, err
		}
	}
	found[0].Path = dir.Path()
	return &found[0], nil
}

func (c *Client) quotas(ctx context.Context, question wire.QuotaQuery_Question, file *wire.Ref) (all []Quota, err error) {
	for from := uint64(0); ; {
		query := &wire.QuotaQuery{Question: question, File: file, From: from}
		reply, err := c.do(ctx, &wire.Request{Op: &wire.Request_QuotaQuery{QuotaQuery: query}})
		if err != nil {
			return nil, err
		}
		for _, q := range reply.Quotas.GetQuotas() {
			all = append(all, Quota{
				Kind: strings.ToLower(q.Kind.String()), ID: q.Id, Bytes: q.Bytes, Files: q.Files,
				DeletedBytes: q.DeletedBytes, DeletedFiles: q.DeletedFiles, MaxBytes: q.MaxBytes, MaxFiles: q.MaxFiles,
				SoftBytes: q.SoftBytes, SoftFiles: q.SoftFiles, Grace: time.Duration(q.GraceNanos), DefaultBytes: q.DefaultBytes, DefaultFiles: q.DefaultFiles,
				BytesGraceEnds: timeOrZero(q.BytesGraceEnds), FilesGraceEnds: timeOrZero(q.FilesGraceEnds),
				SafetyNetBytes: q.SafetyNetBytes, SafetyNetFiles: q.SafetyNetFiles,
				SafetyNetDropped: q.SafetyNetDropped, SafetyNetDroppedThrough: timeOrZero(q.SafetyNetDroppedThrough),
				Path: string(q.Path), Trash: time.Duration(q.TrashNanos), Versions: q.Versions, Counting: q.Counting,
			})
		}
		from = reply.Quotas.GetNext()
		if from == 0 {
			return all, nil
		}
	}
}

// LimitUser sets a user's limits. It is for administrators, as are the other changes
// to quotas and projects.
func (c *Client) LimitUser(ctx context.Context, uid uint32, l Limits) error {
	return c.changeQuota(ctx, l.change(wire.Quota_USER, uid))
}

// LimitGroup sets a group's limits.
func (c *Client) LimitGroup(ctx context.Context, gid uint32, l Limits) error {
	return c.changeQuota(ctx, l.change(wire.Quota_GROUP, gid))
}

// SetUserDefaults sets the limits of every user but root who has none of their own.
func (c *Client) SetUserDefaults(ctx context.Context, l Limits) error {
	return c.setDefaults(ctx, l.change(wire.Quota_USER, 0))
}

// SetGroupDefaults does the same for groups.
func (c *Client) SetGroupDefaults(ctx context.Context, l Limits) error {
	return c.setDefaults(ctx, l.change(wire.Quota_GROUP, 0))
}

func (c *Client) setDefaults(ctx context.Context, change *wire.QuotaChange) error {
	change.Defaults = true
	return c.changeQuota(ctx, change)
}

// LimitProject makes a directory a project, if it is not one, and sets its limits.
// The files that it has already are counted in the background: see [Quota.Counting].
func (d *Dir) LimitProject(ctx context.Context, name string, l Limits) error {
	return d.changeProject(ctx, name, l.change(wire.Quota_PROJECT, 0))
}

// SetTrash makes a directory a project, if it is not one, and says how long it keeps
// deleted files. That applies to what is in the trash already, so it fails if that would
// go early: see [Dir.ShortenTrash]. Zero turns the trash off, and leaves what is there to expire.
func (d *Dir) SetTrash(ctx context.Context, name string, keep time.Duration) error {
	return d.changeProject(ctx, name, &wire.QuotaChange{TrashNanos: new(int64(keep))})
}

// ShortenTrash is [Dir.SetTrash], even if deleted files and versions then end sooner than they would have, or at once.
func (d *Dir) ShortenTrash(ctx context.Context, name string, keep time.Duration) error {
	return d.changeProject(ctx, name, &wire.QuotaChange{TrashNanos: new(int64(keep)), Shortens: true})
}

// defaultKeep is how long a trash keeps files if nobody has ever said.
const defaultKeep = 7 * 24 * time.Hour

// TurnTrashOn is SetTrash, or with versions KeepVersions, but leaves the keeping time as the
// project has it, last had it, or inherits it. Failing those, it is seven days.
func (d *Dir) TurnTrashOn(ctx context.Context, name string, versions bool) error {
	// The server uses this time only if the project has never had one of its own.
	keep := defaultKeep
	if project, err := d.ProjectOf(ctx, name); err != nil {
		return err
	} else if project != nil && project.Trash > 0 {
		keep = project.Trash
	}
	change := &wire.QuotaChange{TrashNanos: new(int64(keep)), KeepTime: true}
	if versions {
		change.Versions = &versions
	}
	return d.changeProject(ctx, name, change)
}

// DissolveProject makes a project an ordinary directory again.
func (d *Dir) DissolveProject(ctx context.Context, name string) error {
	return d.changeProject(ctx, name, &wire.QuotaChange{Dissolve: true})
}

func (d *Dir) changeProject(ctx context.Context, name string, change *wire.QuotaChange) error {
	_, err := d.toChange().ask(ctx, "quota", name, func(dir *wire.Ref) *wire.Request {
		change.Kind, change.Dir = wire.Quota_PROJECT, dir
		return &wire.Request{Op: &wire.Request_QuotaChange{QuotaChange: change}}
	})
	return err
}

func (c *Client) changeQuota(ctx context.Context, change *wire.QuotaChange) error {
	_, err := c.do(ctx, &wire.Request{Op: &wire.Request_QuotaChange{QuotaChange: change}})
	return err
}
